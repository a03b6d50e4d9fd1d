//! Which validators failed and why, in a form that stays readable for hundreds of them.

use certda_core::ValidatorIndex;
use certda_net::CallError;

/// The cause for a validator that has not answered.
pub(crate) const NO_RESPONSE: &str = "no response";
const MAX_CAUSE_CHARACTERS: usize = 200;
/// The most validators of one group whose details are shown.
const MAX_DETAIL_COUNT: usize = 2;

/// A validator chooses the text of its refusal, so this drops control characters and truncates.
pub(crate) fn describe_call_error(error: &CallError) -> String {
    let cause = error.to_string();
    let characters = cause.chars().filter(|character| !character.is_control());
    characters.take(MAX_CAUSE_CHARACTERS).collect()
}

/// Groups `failures` by their reason. Details that differ, such as addresses, are shown for the first
/// validators of a group, each with its index.
pub(crate) fn format_failures(failures: &[(ValidatorIndex, String)]) -> String {
    let mut groups: Vec<(&str, Vec<(u16, &str)>)> = Vec::new();
    for (validator, cause) in failures {
        let (reason, member) = (split_cause(cause).0, (validator.0, cause.as_str()));
        match groups.iter_mut().find(|group| group.0 == reason) {
            Some((_, members)) => members.push(member),
            None => groups.push((reason, vec![member])),
        }
    }
    let groups = (groups.iter()).map(|(reason, members)| format_group(reason, members));
    Vec::from_iter(groups).join("; ")
}

/// Splits `cause` into its reason and its details, at the first colon or semicolon.
fn split_cause(cause: &str) -> (&str, &str) {
    cause.split_once([':', ';']).unwrap_or((cause, ""))
}

/// `members` has the index and the cause of each validator with this `reason`.
fn format_group(reason: &str, members: &[(u16, &str)]) -> String {
    let indexes = format_ranges(&Vec::from_iter(members.iter().map(|(index, _)| *index)));
    match members {
        [(index, cause)] => format!("validator {index}: {cause}"),
        [(_, cause), others @ ..] if others.iter().all(|(_, other)| other == cause) => {
            format!("validators {indexes}: {cause}")
        }
        _ => {
            let details = (members.iter().take(MAX_DETAIL_COUNT))
                .map(|(index, cause)| format!("validator {index}:{}", split_cause(cause).1));
            let details = Vec::from_iter(details).join("; ");
            format!("validators {indexes}: {reason} ({details})")
        }
    }
}

/// Formats ascending `indexes` as `0-3, 7`.
fn format_ranges(indexes: &[u16]) -> String {
    let runs = indexes.chunk_by(|left, right| left.checked_add(1) == Some(*right));
    let format_run = |run: &[u16]| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run.iter().map(u16::to_string).collect(),
    };
    runs.map(format_run).collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn details_are_shown_with_their_own_validator() {
        let failures = Vec::from_iter((0..8).map(|index| {
            let cause = match index {
                0..4 => format!("unreachable: host-{index}:7400"),
                4..7 => "overloaded: retry later".to_owned(),
                _ => NO_RESPONSE.to_owned(),
            };
            (ValidatorIndex(index), cause)
        }));
        assert_eq!(
            format_failures(&failures),
            "validators 0-3: unreachable (validator 0: host-0:7400; validator 1: host-1:7400); \
             validators 4-6: overloaded: retry later; validator 7: no response"
        );
    }
}
