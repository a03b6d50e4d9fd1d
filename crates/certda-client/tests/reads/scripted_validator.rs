//! One validator's answers: honest ones from its data, then altered by its behavior.

use certda_core::*;
use certda_net::CallError;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Behavior {
    #[default]
    Honest,
    Silent,
    Slow,
    Distant {
        round_trip: Duration,
    },
    Unreachable,
    WrongResponseType,
    /// Denies every blob and knows no app.
    Deny,
    /// Has lost its data, and says so.
    CatchingUp,
    /// Flips a bit in fragments and in certificates' subjects.
    Corrupt,
    /// Sends the next validator's fragments.
    WrongIndex,
    /// Sends genuine fragments and certificates that were not asked for.
    WrongSubject,
    /// Answers only the first item of a list.
    ShortPrefix,
    /// Answers only the first item, with a large corrupt fragment, just within a second.
    SlowCorruptPrefix,
    EmptyList,
    /// Invents certificates, heads, locks, apps and inventory entries, without end.
    Forge,
}

pub const FAULTS: [Behavior; 12] = [
    Behavior::Silent,
    Behavior::Slow,
    Behavior::Unreachable,
    Behavior::WrongResponseType,
    Behavior::Deny,
    Behavior::CatchingUp,
    Behavior::Corrupt,
    Behavior::WrongIndex,
    Behavior::WrongSubject,
    Behavior::ShortPrefix,
    Behavior::EmptyList,
    Behavior::Forge,
];

#[derive(Clone, Default)]
pub struct ScriptedValidator {
    pub behavior: Behavior,
    pub fragments: BTreeMap<BlobId, Fragment>,
    pub certificates: BTreeMap<CertificateKey, Certificate>,
    pub apps: BTreeMap<AppId, AppState>,
    pub changes: ChangeLog,
    pub usage: BTreeMap<AppId, AppUsage>,
    pub last_expired: Option<Certificate>,
    pub has_unresolved_vote: bool,
    pub unresolved_apps: Vec<UnresolvedApp>,
    pub suspended_app_ids: Vec<AppId>,
    /// It keeps its fragments only for their locks.
    pub has_expired_promises: bool,
    pub apps_per_page: Option<usize>,
    pub clock_offset_ms: i64,
    /// Its clock at the latest request.
    pub time: Timestamp,
    pub request_count: usize,
    pub sent_fragment_count: usize,
}

impl ScriptedValidator {
    pub fn apply_record(&mut self, app_id: AppId, record: &Record) {
        let state = self.apps.entry(app_id).or_default();
        let next_sequence = state.next_sequence();
        state.apply_record(record);
        if let Some(head) = (state.head.as_ref()).filter(|_| state.next_sequence() > next_sequence)
        {
            self.changes.record_change(app_id, head.timestamp);
        }
    }

    pub fn store_certificate(&mut self, certificate: &Certificate) {
        let key = CertificateKey::from_certificate(certificate);
        self.certificates.insert(key, certificate.clone());
        let record = Record::Certificate(certificate.clone());
        self.apply_record(certificate.subject.app_id(), &record);
    }

    /// Drops a certificate and its fragment. The head stays.
    pub fn drop_block(&mut self, certificate: &Certificate) {
        self.certificates
            .remove(&CertificateKey::from_certificate(certificate));
        self.fragments.remove(&certificate.subject.blob_id());
    }

    /// `None` is silence.
    pub fn answer_request(
        &mut self,
        request: &Request,
        neighbor: &Self,
    ) -> Option<Result<Response, CallError>> {
        self.request_count += 1;
        let mut response = match self.behavior {
            Behavior::Silent => return None,
            Behavior::Unreachable => {
                let cause = "connection refused".to_owned();
                return Some(Err(CallError::Unreachable { cause }));
            }
            Behavior::WrongResponseType => Response::Done,
            Behavior::Deny | Behavior::CatchingUp => {
                let empty = Self {
                    time: self.time,
                    ..Self::default()
                };
                empty.answer_honestly(request)
            }
            Behavior::WrongIndex => neighbor.answer_honestly(request),
            _ => self.answer_honestly(request),
        };
        match (request, &mut response) {
            (Request::GetFragments { blob_ids }, Response::Fragments(answers)) => {
                self.sent_fragment_count += answers.0.len();
                self.alter_fragments(&blob_ids.0, &mut answers.0);
            }
            (Request::GetStates { app_id, from, .. }, Response::States(answer)) => {
                self.alter_states(*app_id, *from, answer);
            }
            (Request::ListApps { after }, Response::Apps(page)) if self.is_forging() => {
                let state = self.apps.values().next().cloned().unwrap_or_default();
                let app_ids = generate_successors(after.unwrap_or(AppId::ZERO).0);
                page.apps.0 = app_ids.map(|id| (AppId(id), state.clone())).collect();
                page.has_more = true;
            }
            (_, Response::Apps(page)) => page.is_current = self.behavior != Behavior::CatchingUp,
            (Request::ListCertificateKeys { after, .. }, Response::CertificateKeys(keys))
                if self.is_forging() =>
            {
                let hashes = generate_successors(after.subject_hash.0).map(SubjectHash);
                let timestamp = after.timestamp;
                keys.0 = hashes
                    .map(|subject_hash| CertificateKey {
                        timestamp,
                        subject_hash,
                    })
                    .collect();
            }
            (_, Response::Summaries(summaries)) if self.is_forging() => {
                (summaries.0.iter_mut()).for_each(|summary| summary.certificate_count = u64::MAX);
            }
            (_, Response::Status(status)) if self.is_forging() => status.time = Timestamp(u64::MAX),
            (_, Response::Usage(_)) if self.behavior == Behavior::CatchingUp => {
                return Some(Err(CallError::Refused(Refusal::CatchingUp)));
            }
            (_, Response::Usage(usages)) => self.shorten_list(&mut usages.0),
            (_, Response::HeadChanges(changes)) => {
                self.alter_certificates(&mut changes.heads.0);
                if self.is_forging() {
                    (changes.resolved_until, changes.has_more) = (Timestamp(u64::MAX), true);
                }
            }
            (_, Response::Certificates(certificates)) => {
                self.alter_certificates(&mut certificates.0)
            }
            _ => {}
        }
        Some(Ok(response))
    }

    fn is_forging(&self) -> bool {
        self.behavior == Behavior::Forge
    }

    /// A genuine signature under another subject.
    fn forge_certificate(&self, subject: Subject) -> Option<Certificate> {
        let genuine = self.certificates.values().next()?.clone();
        Some(Certificate {
            subject,
            timestamp: Timestamp(1),
            ..genuine
        })
    }

    fn alter_fragments(&self, blob_ids: &[BlobId], answers: &mut Vec<FragmentAnswer>) {
        for (&blob_id, answer) in blob_ids.iter().zip(answers.iter_mut()) {
            let replacement = match (self.behavior, &*answer) {
                (Behavior::CatchingUp, _) => Some(FragmentAnswer::CatchingUp),
                (Behavior::Corrupt, FragmentAnswer::Found(fragment)) => {
                    let mut data = fragment.data.to_vec();
                    data[0] ^= 1;
                    let data = data.into();
                    Some(FragmentAnswer::Found(Fragment {
                        data,
                        ..fragment.clone()
                    }))
                }
                (Behavior::SlowCorruptPrefix, FragmentAnswer::Found(fragment)) => {
                    Some(FragmentAnswer::Found(Fragment {
                        data: vec![0; FRAGMENT_LIST_BYTES].into(),
                        ..fragment.clone()
                    }))
                }
                (Behavior::WrongSubject, _) => (self.fragments.iter())
                    .find(|(other, _)| **other != blob_id)
                    .map(|(_, fragment)| FragmentAnswer::Found(fragment.clone())),
                (Behavior::Forge, _) => {
                    let (app_id, proof_blob_id) = (AppId::ZERO, blob_id);
                    let subject = Subject::InvalidEncoding {
                        app_id,
                        blob_id,
                        proof_blob_id,
                    };
                    self.forge_certificate(subject)
                        .map(FragmentAnswer::InvalidEncoding)
                }
                _ => None,
            };
            *answer = replacement.unwrap_or(answer.clone());
        }
        self.shorten_list(answers);
    }

    fn shorten_list<T>(&self, list: &mut Vec<T>) {
        match self.behavior {
            Behavior::ShortPrefix | Behavior::SlowCorruptPrefix => list.truncate(1),
            Behavior::EmptyList => list.clear(),
            _ => {}
        }
    }

    fn alter_certificates(&self, certificates: &mut Vec<Certificate>) {
        for certificate in certificates.iter_mut() {
            match (self.behavior, &mut certificate.subject) {
                (Behavior::Corrupt, Subject::State(header)) => header.state_root.0[0] ^= 1,
                (Behavior::Forge, _) => certificate.signature.0[47] ^= 1,
                _ => {}
            }
        }
        self.shorten_list(certificates);
    }

    fn alter_states(&self, app_id: AppId, from: u64, answer: &mut StatesAnswer) {
        self.alter_certificates(&mut answer.certificates.0);
        let create_header = |sequence| StateHeader {
            sequence,
            ..StateHeader::new_successor(app_id, None, BlobId::ZERO, StateRoot::ZERO)
        };
        match self.behavior {
            Behavior::CatchingUp => {
                answer.is_app_state_current = false;
                answer.is_history_complete = false;
            }
            Behavior::WrongSubject => {
                let is_requested = |certificate: &&Certificate| {
                    let header = certificate.subject.state_header();
                    header.is_some_and(|header| (header.app_id, header.sequence) == (app_id, from))
                };
                let others = self
                    .certificates
                    .values()
                    .filter(|other| !is_requested(other));
                answer.certificates.0 = others.cloned().collect();
                answer.app_state.head = answer.certificates.0.first().cloned();
            }
            Behavior::Forge => {
                let head = answer.app_state.head_header();
                let proposal = StateProposal::from(SignedHeader {
                    header: StateHeader::new_successor(app_id, head, BlobId::ZERO, StateRoot::ZERO),
                    timestamp: Timestamp(1),
                    signature: Ed25519Signature::ZERO.into(),
                });
                let kind = LockKind::Own;
                answer.app_state.locks = Locks::from_iter([Lock { proposal, kind }]);
                answer.app_state.head =
                    self.forge_certificate(Subject::State(create_header(u64::MAX)));
                answer.last_expired =
                    self.forge_certificate(Subject::State(create_header(u64::MAX - 1)));
            }
            _ => {}
        }
    }

    fn answer_honestly(&self, request: &Request) -> Response {
        match request {
            Request::GetFragments { blob_ids } => {
                Response::Fragments(self.get_fragments(&blob_ids.0))
            }
            Request::GetStates {
                app_id,
                from,
                count,
            } => {
                let range = *from..from.saturating_add(u64::from(*count));
                let states = self.certificates.values().filter_map(|certificate| {
                    let header = certificate.subject.state_header()?;
                    (header.app_id == *app_id && range.contains(&header.sequence))
                        .then(|| (header.sequence, certificate.clone()))
                });
                Response::States(Box::new(StatesAnswer {
                    certificates: List(BTreeMap::from_iter(states).into_values().collect()),
                    last_expired: self.last_expired.clone(),
                    app_state: self.apps.get(app_id).cloned().unwrap_or_default(),
                    is_app_state_current: !self.suspended_app_ids.contains(app_id),
                    is_history_complete: true,
                }))
            }
            Request::ListApps { after } => {
                let apps = self
                    .apps
                    .iter()
                    .filter(|(app_id, _)| Some(**app_id) > *after);
                let mut apps = apps.map(|(app_id, state)| (*app_id, state.clone()));
                let page_length = self.apps_per_page.unwrap_or(MAX_LIST_LENGTH);
                Response::Apps(AppsPage {
                    boot_id: BootId::ZERO,
                    apps: take_page(apps.by_ref().take(page_length)),
                    has_more: apps.next().is_some(),
                    is_current: true,
                })
            }
            Request::GetSummaries { parent } => {
                let mut counts = BTreeMap::new();
                for key in self.certificates.keys() {
                    let bucket = Bucket::from_timestamp(key.timestamp, parent.level - 1);
                    *counts.entry(bucket).or_default() += 1;
                }
                counts.retain(|bucket, _| bucket.parent() == Some(*parent));
                Response::Summaries(take_page(counts.into_iter().map(
                    |(bucket, certificate_count)| BucketSummary {
                        bucket,
                        certificate_count,
                        hash: BucketHash::ZERO,
                    },
                )))
            }
            Request::ListCertificateKeys { after, until } => {
                let keys = self.certificates.keys().copied();
                Response::CertificateKeys(take_page(
                    keys.filter(|key| after < key && key.timestamp < *until),
                ))
            }
            Request::GetCertificates { keys } => {
                let certificates = keys.0.iter().filter_map(|key| self.certificates.get(key));
                Response::Certificates(take_page(certificates.cloned()))
            }
            Request::GetStatus => {
                // Zero bytes decode as a status in which every field is zero or empty.
                let mut status: ValidatorStatus =
                    borsh::BorshDeserialize::deserialize(&mut &[0; 1024][..]).unwrap();
                status.time = self.time;
                Response::Status(Box::new(status))
            }
            Request::GetUsage { app_ids } => {
                let get_usage = |app_id| self.usage.get(app_id).copied().unwrap_or_default();
                Response::Usage(take_page(app_ids.0.iter().map(get_usage)))
            }
            Request::GetUnresolvedAge { .. } => Response::UnresolvedAge {
                undecided_prefixes: Vec::new(),
                age_ms: if self.has_unresolved_vote {
                    u64::MAX
                } else {
                    1
                },
            },
            Request::GetPromises { blob_ids } => {
                let promised = match self.has_expired_promises {
                    true => Timestamp(0),
                    false => self.time,
                };
                let get_promise = |blob_id| self.fragments.get(blob_id).map(|_| promised);
                Response::Promises(take_page(blob_ids.0.iter().map(get_promise)))
            }
            Request::GetAmendments { .. } => Response::Amendments(List(Vec::new())),
            Request::WatchHeads(query) => {
                let (app_ids, cursor, has_more) = self.changes.select_changes(0, query);
                let heads = (app_ids.iter()).filter_map(|id| self.apps.get(id)?.head.clone());
                Response::HeadChanges(Box::new(HeadChanges {
                    heads: take_page(heads),
                    cursor,
                    has_more,
                    resolved_until: match self.has_unresolved_vote || has_more {
                        true => Timestamp(0),
                        false => self.time - Parameters::default().vote_window,
                    },
                    unresolved_apps: List(self.unresolved_apps.clone()),
                }))
            }
            _ => panic!("a reader sent {request:?}"),
        }
    }

    fn get_fragments(&self, blob_ids: &[BlobId]) -> List<FragmentAnswer> {
        let mut list_bytes = 0;
        take_page(blob_ids.iter().map_while(|&blob_id| {
            if list_bytes > FRAGMENT_LIST_BYTES {
                return None;
            }
            if let Some(fragment) = self.fragments.get(&blob_id) {
                list_bytes += fragment.data.len();
                return Some(FragmentAnswer::Found(fragment.clone()));
            }
            let certificate = self.certificates.values().find(|certificate| {
                matches!(certificate.subject, Subject::InvalidEncoding { .. })
                    && certificate.subject.blob_id() == blob_id
            });
            Some(
                certificate
                    .cloned()
                    .map_or(FragmentAnswer::NotFound, FragmentAnswer::InvalidEncoding),
            )
        }))
    }
}

fn take_page<T>(items: impl Iterator<Item = T>) -> List<T> {
    List(items.take(MAX_LIST_LENGTH).collect())
}

/// A full page of the values that directly follow `start`.
fn generate_successors(start: [u8; 32]) -> impl Iterator<Item = [u8; 32]> {
    let (high, low) = start.split_at(16);
    let (high, low) = (high.to_vec(), u128::from_be_bytes(low.try_into().unwrap()));
    (1..=MAX_LIST_LENGTH as u128).map(move |offset| {
        [&high[..], &(low + offset).to_be_bytes()]
            .concat()
            .try_into()
            .unwrap()
    })
}
