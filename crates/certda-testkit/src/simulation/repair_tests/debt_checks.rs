//! The two checks of a completion above `MAX_UNCHECKED_DEBT`. The attacks in `quotas.rs` stay within
//! their limits if one is disabled, so these tests assert each refusal. `n = 7`, so `k = 3`.

use super::quotas::{ALLOWANCE_S, connect_liar, create_completion, start_with_accomplices};
use super::*;
use certda_core::Refusal;
use certda_net::{CallError, SharedTransport};

/// Distinct drafts can have the same empty blob, which is charged only once.
pub(super) fn create_unique_draft(app: &ScriptedApp) -> Draft {
    std::iter::repeat_with(|| app.create_draft(None, true))
        .find(|draft| app.get_fragment(draft, TARGET).header.size >= 32)
        .unwrap()
}

async fn request_receipt(
    app: &ScriptedApp,
    liar: &SharedTransport,
    draft: &Draft,
    voter: ValidatorIndex,
) -> Result<(), Refusal> {
    let body = app.sign_blob(draft, app.world.read_true_time() - Duration::from_secs(2));
    let request = create_completion(app, &body, draft, voter);
    match liar.call(voter, &request).await {
        Ok(Response::Receipt(_)) => Ok(()),
        Err(CallError::Refused(refusal)) => Err(refusal),
        response => panic!("expected a receipt or a refusal, found {response:?}"),
    }
}

/// Completes blobs that no validator claims on `TARGET`, and returns its first refusal.
async fn complete_until_refused(app: &ScriptedApp, liar: &SharedTransport) -> Refusal {
    let (started_at, mut accepted_count) = (Instant::now(), 0);
    loop {
        let result = request_receipt(app, liar, &create_unique_draft(app), TARGET).await;
        // The quota is one request per second, and the last accepted blob exceeds the debt limit.
        let max_count = ALLOWANCE_S + started_at.elapsed().as_secs() + 1;
        if let Err(refusal) = result {
            assert_eq!(accepted_count, max_count, "refused with {refusal:?}");
            return refusal;
        }
        accepted_count += 1;
        assert!(
            accepted_count <= max_count,
            "accepted {accepted_count} unclaimed blobs, expected {max_count}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_completion_above_the_debt_limit_needs_k_claims() {
    let (world, app) = start_with_accomplices(ValidatorBehavior::Honest).await;
    let refusal = complete_until_refused(&app, &connect_liar(&world)).await;
    assert!(
        matches!(&refusal, Refusal::InvalidFragment { cause } if cause.starts_with("too few validators claim")),
        "expected a refusal for missing claims, found {refusal:?}"
    );
    finish_test(&world);
}

/// `k` correct validators store both blobs, so the check of the claims passes.
#[tokio::test(start_paused = true)]
async fn a_second_uncertified_blob_above_the_debt_limit_is_refused() {
    let (world, app) = start_with_accomplices(ValidatorBehavior::Honest).await;
    let liar = connect_liar(&world);
    complete_until_refused(&app, &liar).await;
    let drafts = [(); 2].map(|()| create_unique_draft(&app));
    let uploads = drafts.iter().flat_map(|draft| {
        [1, 2, 3].map(|holder| request_receipt(&app, &liar, draft, ValidatorIndex(holder)))
    });
    assert_eq!(join_all(uploads).await, vec![Ok(()); 6]);

    (request_receipt(&app, &liar, &drafts[0], TARGET).await).unwrap();
    let result = request_receipt(&app, &liar, &drafts[1], TARGET).await;
    // A peer's share is `1 / k` of the quota: one blob in 3 s, less the time between the requests.
    assert!(
        matches!(
            result,
            Err(Refusal::QuotaExceeded {
                retry_after_ms: 2900..=3000
            })
        ),
        "expected QuotaExceeded for 3 s, found {result:?}"
    );
    finish_test(&world);
}
