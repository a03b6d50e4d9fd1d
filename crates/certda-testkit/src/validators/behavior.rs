//! The names of the adversaries.

use super::*;
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ValidatorBehavior {
    /// Follows the protocol
    Honest,
    /// One of the others, selected by the validator's index
    Mixed,
    /// Like sign-everything, but votes for no completion. Not part of mixed
    SignForApps,
    /// Votes for every proposal, and reports no lock
    SignEverything,
    /// Votes at once, and never serves the fragment
    SignAndDiscard,
    /// Sends votes that do not verify
    InvalidVotes,
    /// Serves fragments that do not match their commitment
    CorruptFragments,
    /// Denies every blob, state and app
    FalseDenials,
    /// Answers catch-up queries with nothing, or with forged locks and certificates
    CatchUpLies,
    /// Reads requests and does not answer
    Silent,
    /// Serves another validator's fragment, or its own under another index
    WrongIndexFragments,
    /// Reports an old head as current
    StaleHeads,
    /// Reports summaries, certificate keys, unresolved votes and promises that do not exist
    FalseInventories,
    /// Claims repairs that it does not deliver, or delays them
    LyingRepairer,
    /// Claims to need every fragment, and requests repairs continuously
    RepairFlood,
    /// Delays every response by up to 4 s
    Slow,
    /// Completes proposals with other timestamps or without the app's signature, and hides the votes
    LyingCompleter,
    /// Acknowledges prepares, blobs, intents and marks, and stores none of them
    DiscardPrepares,
    /// Omits, replays or forges the intents, marks, locks and heads of its promises
    PromiseLies,
    /// Refuses every writer with a round that is forged, foreign or not higher
    FalsePreemptions,
}

impl ValidatorBehavior {
    /// Every adversary: all variants but `Honest`, `Mixed` and the variation `SignForApps`.
    pub fn list_adversaries() -> &'static [Self] {
        &Self::value_variants()[3..]
    }

    pub fn resolve_mixed(self, index: ValidatorIndex) -> Self {
        let adversaries = Self::list_adversaries();
        match self {
            Self::Mixed => adversaries[index.to_usize() % adversaries.len()],
            behavior => behavior,
        }
    }

    /// Whether it misreports heads or locks. It does so even while the real validator is catching up.
    pub fn falsifies_app_states(self) -> bool {
        matches!(
            self,
            Self::SignEverything
                | Self::SignForApps
                | Self::FalseDenials
                | Self::CatchUpLies
                | Self::StaleHeads
        )
    }

    pub(super) async fn answer_request(
        self,
        adversary: &ByzantineValidator,
        exchange: Exchange,
    ) -> Response {
        match self {
            Self::Honest | Self::Mixed | Self::DiscardPrepares => exchange.honest_response.await,
            Self::SignEverything => sign_everything::answer_request(adversary, exchange).await,
            Self::SignForApps => sign_for_apps::answer_request(adversary, exchange).await,
            Self::SignAndDiscard => sign_and_discard::answer_request(adversary, exchange).await,
            Self::InvalidVotes => invalid_votes::answer_request(adversary, exchange).await,
            Self::CorruptFragments => corrupt_fragments::answer_request(adversary, exchange).await,
            Self::FalseDenials => false_denials::answer_request(exchange).await,
            Self::CatchUpLies => catch_up_lies::answer_request(adversary, exchange).await,
            Self::Silent => silent::answer_request(adversary, exchange).await,
            Self::WrongIndexFragments => {
                wrong_index_fragments::answer_request(adversary, exchange).await
            }
            Self::StaleHeads => stale_heads::answer_request(adversary, exchange).await,
            Self::FalseInventories => false_inventories::answer_request(adversary, exchange).await,
            Self::LyingRepairer => lying_repairer::answer_request(adversary, exchange).await,
            Self::RepairFlood => repair_flood::answer_request(exchange).await,
            Self::LyingCompleter => lying_completer::answer_request(adversary, exchange).await,
            Self::PromiseLies => promise_lies::answer_request(adversary, exchange).await,
            Self::FalsePreemptions => false_preemptions::answer_request(adversary, exchange).await,
            Self::Slow => slow::answer_request(adversary, exchange).await,
        }
    }
}

impl std::fmt::Display for ValidatorBehavior {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let value = self.to_possible_value().ok_or(std::fmt::Error)?;
        formatter.write_str(value.get_name())
    }
}
