//! Gives an expired head of an old epoch the timestamp that `f + 1` peers agree on (S25).
//!
//! Any expired copy confirms such a head, so a liar with leaked keys could otherwise choose its date.

use crate::validator::Validator;
use certda_core::{
    AcceptedCertificate, Certificate, CertificateClaim, CertificateTimes, EpochAnswers,
    MAX_LIST_LENGTH, OldCertificate, Refusal, Request, Response, ValidatorIndex,
};
use certda_net::JobClass;
use futures::stream::{self, FuturesUnordered, StreamExt};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::sleep;

const CONCURRENT_FETCH_COUNT: usize = 16;

/// Each peer's copy of each polled head.
type HeadAnswers = EpochAnswers<Vec<Option<CertificateTimes>>>;

/// `f + 1` peers with equal copies of the head at `index`.
fn find_agreeing_peers(answers: &HeadAnswers, index: usize) -> Option<Vec<ValidatorIndex>> {
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    answers.answers().iter().find_map(|(peer, copies)| {
        let peers = holders.entry(copies[index]?).or_default();
        peers.push(*peer);
        (peers.len() > answers.network().thresholds().max_faulty()).then(|| peers.clone())
    })
}

impl Validator {
    /// Appends each expired new head among `certificates` whose timestamp the peers confirm, or else the
    /// copy that `f + 1` of them have. Returns the certificates that still need a confirmation, and
    /// the heads that must stay unconfirmed until more peers answer.
    pub(super) async fn import_expired_heads(
        &self,
        certificates: Vec<OldCertificate>,
        timeout: Duration,
    ) -> Result<(Vec<OldCertificate>, Vec<Certificate>), Refusal> {
        let (heads, mut remaining): (Vec<_>, Vec<_>) = certificates.into_iter().partition(|old| {
            let head = old.certificate();
            !self.epochs.trusts_old_certificates.load(Ordering::SeqCst)
                && self.is_certificate_expired(head)
                && self.log.lock_app(head.subject.app_id()).is_new_head(head)
        });
        let mut unconfirmed = Vec::new();
        for chunk in heads.chunks(MAX_LIST_LENGTH) {
            let poll = self.poll_claims(chunk, CertificateClaim::for_head, |_| false, timeout);
            let answers = poll.await;
            // A full pass waits for that many peers anyway, and `f + 1` of them are correct.
            let needs_more_answers = self.check_has_locks().is_err()
                && answers.answers().len() < self.network.thresholds().full_pass_peer_count();
            let (mut accepted, mut fetches) = (Vec::new(), Vec::new());
            for (index, old) in chunk.iter().enumerate() {
                if let Some(head) = old.confirm_claim(&answers, |copies| copies[index]) {
                    accepted.push(head);
                } else if let Some(peers) = find_agreeing_peers(&answers, index) {
                    fetches.push(self.fetch_agreed_head(old.certificate(), peers, &answers, index));
                    unconfirmed.push(old.certificate().clone());
                } else if needs_more_answers {
                    unconfirmed.push(old.certificate().clone());
                } else {
                    remaining.push(old.clone());
                }
            }
            let fetches = stream::iter(fetches).buffer_unordered(CONCURRENT_FETCH_COUNT);
            let fetched: Vec<_> = fetches.take_until(sleep(timeout)).collect().await;
            accepted.extend(fetched.into_iter().flatten());
            self.append_certificates(accepted).await?;
        }
        Ok((remaining, unconfirmed))
    }

    /// The first head of `peers` that has the subject of `offered`, and that `answers` confirm at `index`.
    /// Refusing `offered` is not enough: liars could side with another true copy against each offer.
    async fn fetch_agreed_head(
        &self,
        offered: &Certificate,
        peers: Vec<ValidatorIndex>,
        answers: &HeadAnswers,
        index: usize,
    ) -> Option<AcceptedCertificate> {
        let request = Request::GetStates {
            app_id: offered.subject.app_id(),
            from: 0,
            count: 0,
        };
        let mut responses: FuturesUnordered<_> = (peers.into_iter())
            .map(|peer| self.call_peer(peer, &request))
            .collect();
        while let Some(response) = responses.next().await {
            let Ok(Response::States(answer)) = response else {
                continue;
            };
            let Some(head) = (answer.app_state.head).filter(|head| head.subject == offered.subject)
            else {
                continue;
            };
            let network = self.network.get_latest();
            let verify = move || head.verify(&network);
            let Ok(verified) = self.environment.run_job(JobClass::Compute, verify).await else {
                continue;
            };
            let accepted = AcceptedCertificate::from_recent(&self.network, verified).map_or_else(
                |old| old.confirm_claim(answers, |copies| copies[index]),
                Some,
            );
            if accepted.is_some() {
                return accepted;
            }
        }
        None
    }
}
