//! Signs the votes of one commit together.
//!
//! A vote cannot leave before its commit ends, so it may wait until that commit starts, and no longer.
//! There is no signing task: the request that fills a batch, or is the first to see the commit
//! start, signs for all of that batch. So batches run on all worker threads.

use certda_core::{BlsSecretKey, HashHint, SIGNING_BATCH_LENGTH, SignedVote, sign_votes};
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::oneshot;

pub(crate) struct VoteSigner {
    key: BlsSecretKey,
    batch_count: Counter,
    open_batch: Mutex<Batch>,
}

#[derive(Default)]
struct Batch {
    number: u64,
    messages: Vec<(Vec<u8>, Option<HashHint>)>,
    senders: Vec<oneshot::Sender<SignedVote>>,
}

impl VoteSigner {
    pub fn new(key: BlsSecretKey, batch_count: Counter) -> Self {
        Self {
            key,
            batch_count,
            open_batch: Mutex::default(),
        }
    }

    /// Signs `message` when its batch is full or `deadline` completes, whichever is first.
    pub async fn sign_vote(
        &self,
        message: Vec<u8>,
        hint: Option<HashHint>,
        deadline: impl Future,
    ) -> SignedVote {
        let (sender, receiver) = oneshot::channel();
        let batch_number = {
            let mut batch = self.open_batch.lock();
            batch.messages.push((message, hint));
            batch.senders.push(sender);
            let number = batch.number;
            if batch.messages.len() == SIGNING_BATCH_LENGTH {
                self.sign_batch(batch);
            }
            number
        };
        deadline.await;
        {
            // Every request checks this, because any other one may have been cancelled.
            let batch = self.open_batch.lock();
            if batch.number == batch_number {
                self.sign_batch(batch);
            }
        }
        (receiver.await).expect("a batch is signed, with no await, by the request that closes it")
    }

    fn sign_batch(&self, mut open_batch: MutexGuard<'_, Batch>) {
        let next_batch = Batch {
            number: open_batch.number + 1,
            ..Batch::default()
        };
        let batch = std::mem::replace(&mut *open_batch, next_batch);
        drop(open_batch);
        self.batch_count.inc();
        for (sender, vote) in
            (batch.senders.into_iter()).zip(sign_votes(&self.key, &batch.messages))
        {
            // The receiver is gone if its request was cancelled.
            let _ = sender.send(vote);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use futures::future::{join_all, pending, ready};
    use tokio::sync::Notify;

    fn create_signer() -> VoteSigner {
        VoteSigner::new(BlsSecretKey::from_seed([1; 32]), Counter::default())
    }

    fn assert_vote_is_for(signed: &SignedVote, signer: &VoteSigner, message: u8) {
        assert_eq!(
            signed.vote,
            sign_votes(&signer.key, &[([message], None)])[0].vote
        );
    }

    #[tokio::test]
    async fn full_batches_are_signed_at_once_and_the_rest_at_the_deadline() {
        let (signer, deadline) = (create_signer(), Notify::new());
        let mut votes =
            join_all((0..19).map(|n| signer.sign_vote(vec![n], None, deadline.notified())));
        assert!((&mut votes).now_or_never().is_none());
        assert_eq!(signer.batch_count.get(), 2);
        deadline.notify_waiters();
        for (signed, message) in votes.await.iter().zip(0..) {
            assert_vote_is_for(signed, &signer, message);
        }
        assert_eq!(signer.batch_count.get(), 3);
    }

    #[test]
    fn a_vote_waits_for_no_other_request_even_after_a_cancelled_one() {
        let signer = create_signer();
        let cancelled = signer
            .sign_vote(vec![1], None, pending::<()>())
            .now_or_never();
        assert!(cancelled.is_none());
        let signed = signer.sign_vote(vec![2], None, ready(())).now_or_never();
        assert_vote_is_for(&signed.unwrap(), &signer, 2);
    }
}
