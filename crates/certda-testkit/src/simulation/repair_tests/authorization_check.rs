//! The simulation's `unauthorized_completion` check, given responses that no correct validator sends.

use super::*;
use certda_core::{Authorization, BlobProposal, Completion, Proposal, ProposalBody, Refusal};

const LIAR: ValidatorIndex = ValidatorIndex(3);
const PROOF_BLOB_ID: BlobId = BlobId([7; 32]);
const VIOLATION: Option<&str> = Some("unauthorized_completion");

struct Fixture {
    app: ScriptedApp,
    /// An invalid encoding.
    draft: Draft,
    /// The observer verifies no signature, so one vote serves as the response to every request.
    vote: Response,
}

impl Fixture {
    async fn new() -> Self {
        let liars = [(LIAR.0, ValidatorBehavior::Honest)];
        let world = start_custom_network(4, &liars, RETENTION).await;
        let app = create_app(&world);
        let [valid_draft, draft] = [true, false].map(|is_valid| app.create_draft(None, is_valid));
        let body = app.sign_blob(&valid_draft, world.read_true_time());
        let response = app.send_proposal(body, &valid_draft, TARGET).await;
        let vote = response.unwrap().unwrap();
        Self { app, draft, vote }
    }

    fn create_completion(&self, body: ProposalBody) -> Box<Completion> {
        let fragment = None;
        Box::new(Completion {
            grant: self.app.grant.clone(),
            proposal: Proposal {
                body,
                fragment,
                hash_hint: None,
            },
            timestamp: self.app.world.read_true_time(),
            receipts: None,
        })
    }

    fn create_proof_proposal(&self) -> Request {
        Request::ProposeInvalidEncoding {
            header: self.app.get_fragment(&self.draft, TARGET).header,
            proof_blob_id: PROOF_BLOB_ID,
            timestamp: self.app.world.read_true_time(),
        }
    }

    fn create_renewal(&self, body: ProposalBody) -> Request {
        Request::RenewProof {
            completion: self.create_completion(body),
            proof_blob_id: PROOF_BLOB_ID,
        }
    }

    /// Returns the name of the failed check.
    fn observe_exchange(
        &self,
        validator: ValidatorIndex,
        request: &Request,
        response: &Response,
    ) -> Option<&'static str> {
        let world = &self.app.world;
        let server = Process::start(world, validator.to_usize());
        world.observe_request(LIAR.to_usize(), validator, request);
        world.begin_request(
            &server,
            validator,
            LIAR.to_usize(),
            certda_core::Epoch::FIRST,
            request,
        )(response);
        world.take_results().0.map(|violation| violation.check)
    }

    fn observe_proof_completion(&self) -> Option<&'static str> {
        let completion = self.create_completion(ProposalBody::Blob(BlobProposal {
            app_id: self.app.grant.app_id,
            blob_id: PROOF_BLOB_ID,
            timestamp: self.app.world.read_true_time(),
            authorization: Authorization::Unsigned,
        }));
        self.observe_exchange(TARGET, &Request::Complete(completion), &self.vote)
    }
}

#[tokio::test(start_paused = true)]
async fn only_an_honest_vote_for_a_proof_authorizes_its_completion() {
    for is_renewal in [false, true] {
        let fixture = Fixture::new().await;
        let Fixture { app, draft, vote } = &fixture;
        let body = app.sign_header(draft, app.world.read_true_time());
        let request = match is_renewal {
            true => fixture.create_renewal(body),
            false => fixture.create_proof_proposal(),
        };
        let refusal = &Response::Refused(Refusal::Overloaded);
        for (validator, response, expected) in [
            (TARGET, refusal, VIOLATION),
            (LIAR, vote, VIOLATION),
            (TARGET, vote, None),
            (ValidatorIndex(1), refusal, None),
        ] {
            assert_eq!(
                fixture.observe_exchange(validator, &request, response),
                None
            );
            assert_eq!(fixture.observe_proof_completion(), expected);
        }
        finish_test(&app.world);
    }
}

#[tokio::test(start_paused = true)]
async fn a_proof_about_an_unsigned_blob_authorizes_no_completion() {
    let fixture = Fixture::new().await;
    let request = fixture.create_proof_proposal();
    assert_eq!(
        fixture.observe_exchange(TARGET, &request, &fixture.vote),
        None
    );
    assert_eq!(fixture.observe_proof_completion(), VIOLATION);
    finish_test(&fixture.app.world);
}

#[tokio::test(start_paused = true)]
async fn a_renewal_needs_a_signed_and_unexpired_state() {
    let fixture = Fixture::new().await;
    let Fixture { app, draft, vote } = &fixture;
    let now = app.world.read_true_time();
    let expired_timestamp = now - (RETENTION.unwrap() + Duration::from_secs(1));
    let mut forged = app.sign_header(draft, now);
    if let ProposalBody::State(state) = &mut forged {
        state.signed_header.header.state_root = StateRoot([1; 32]);
    }
    for (body, expected) in [
        (forged, VIOLATION),
        (
            app.sign_header(&app.create_draft(None, false), expired_timestamp),
            VIOLATION,
        ),
        (app.sign_blob(draft, now), VIOLATION),
        (app.sign_header(draft, now), None),
    ] {
        let request = fixture.create_renewal(body);
        assert_eq!(fixture.observe_exchange(TARGET, &request, vote), expected);
    }
    finish_test(&app.world);
}
