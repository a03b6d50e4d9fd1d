//! The dishonest app of `contracts/test/settlement-game.test.ts`. On a local network of four, it
//! certifies an invalid block at sequence 0 and a valid successor, and keeps both pending.
//!
//! Validator 2 locks a rival. Validator 3 must be stopped: it colludes, so its key signs here.
//! The certificates go to `hidden-0.certificate` and `hidden-1.certificate` in the app's directory.

use anyhow::{Context, Result, bail};
use certda_client::{Client, KeyRole, read_key_file, read_network_file};
use certda_core::*;
use certda_testkit::apps::read_app_directory;
use std::path::{Path, PathBuf};

#[tokio::main]
async fn main() -> Result<()> {
    let usage = "usage, beside the localnet `net`: hide_invalid_block APP_DIR";
    let directory = PathBuf::from(std::env::args().nth(1).context(usage)?);
    let client = Client::new(read_network_file(Path::new("net/network.toml"))?);
    let network = client.update_network().await?;
    let (key, grant) = read_app_directory(&directory)?;
    client.transport.add_credential(Credential {
        principal: Principal::App(grant),
        key: key.clone(),
    });
    let liar_path = Path::new("net/validators/3/validator.key");
    let liar_keys = ValidatorKeys::from_seed(read_key_file(liar_path, KeyRole::Validator)?);

    let (app_id, codec, timestamp) = (key.app_id(), network.codec(), client.environment.now());
    let data = [9, 8, 70, 3].map(|byte| vec![byte; codec.compute_fragment_length(128)].into());
    let fragments = codec.commit_fragments(app_id, 128, data.into())?;
    let invalid_id = codec.compute_blob_id(&fragments[0].header);
    let blob = codec.encode_blob(app_id, "valid".into())?;
    let create_header =
        |previous, blob_id| StateHeader::new_successor(app_id, previous, blob_id, StateRoot::ZERO);
    let invalid = create_header(None, invalid_id);
    let request_vote = async |validator, header: StateHeader| {
        let fragment = match header == invalid {
            true => fragments[codec.assign_fragment(invalid_id, validator).to_usize()].clone(),
            false => blob.get_fragment(validator),
        };
        let proposal = StateProposal::sign(&key, network.id(), header, timestamp, false);
        let request = Request::Propose(Proposal {
            body: ProposalBody::State(proposal),
            fragment: Some(fragment),
            hash_hint: None,
        });
        match client.transport.call(validator, &request).await? {
            Response::Vote(vote) => Ok(vote),
            response => bail!("expected a vote of validator {validator}, found {response:?}"),
        }
    };

    request_vote(ValidatorIndex(2), create_header(None, blob.blob_id())).await?;
    for header in [invalid, create_header(Some(&invalid), blob.blob_id())] {
        let subject = Subject::State(header);
        let mut votes = VoteAggregator::new(network.clone(), subject, timestamp);
        let message = VoteMessage::new(&network, &subject, timestamp);
        votes.add_vote(ValidatorIndex(3), &message.sign(&liar_keys.vote_key));
        for validator in [0, 1].map(ValidatorIndex) {
            votes.add_vote(validator, &request_vote(validator, header).await?);
        }
        let certificate = votes.build_certificate().context("the votes are invalid")?;
        let bytes = Artifact::Certificate(certificate.into_inner()).to_bytes(network.id());
        let name = format!("hidden-{}.certificate", header.sequence);
        std::fs::write(directory.join(name), bytes)?;
    }
    Ok(())
}
