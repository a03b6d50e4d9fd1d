//! Dishonest apps, one attack a file. They use a [`Transport`](certda_net::Transport) directly.
//!
//! An attack records what it obtained in the history, and the checker decides whether that breaks a
//! promise. An attack that obtains nothing is not an error.

mod abandoned_uploads;
mod bad_certificates;
mod chains;
mod dispersal;
mod equivocation;
mod foreign_replay;
mod hidden_certificate;
mod inconsistent_fragments;
mod intents;
mod non_zero_padding;
mod rival_header;
mod undispersed_blob;
mod wrong_predecessor;

pub use abandoned_uploads::AbandonedUploads;

use crate::history::{History, Operation, record_votes};
use certda_client::{
    APP_GRANT_FILE, APP_KEY_FILE, Client, FileError, KeyRole, ReadError, Reader, read_grant_file,
    read_key_file,
};
use certda_core::{
    AppGrant, AppId, Certificate, Credential, Ed25519SecretKey, Principal, Quota, Verified,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::time::Duration;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, Serialize, Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum AppBehavior {
    /// Certifies a state whose fragments are not a codeword
    InconsistentFragments,
    /// Certifies a state whose fragments are a codeword with data after the declared size
    NonZeroPadding,
    /// Splits the honest validators between two headers
    Equivocation,
    /// Proposes a header that skips a sequence
    SkippedPredecessor,
    /// Proposes a header that follows a forged certificate
    ForgedPredecessor,
    /// Proposes a state for a blob that no validator has received
    UndispersedBlob,
    /// Uploads a blob to a bare quorum, and submits no certificate
    HiddenBlob,
    /// Like hidden-blob, with inconsistent fragments
    HiddenInvalidBlob,
    /// Certifies a state with a bare quorum, and submits no certificate
    HiddenState,
    /// Proposes another header at the hidden state's sequence, or the next one, again and again
    RivalHeader,
    /// Submits forged certificates, which fail the batches that contain them
    BadCertificates,
    /// Replays a proposal and a certificate of another network
    ForeignReplay,
    /// Sends prepared and confirmed intents whose signatures are invalid
    UnsignedIntents,
    /// Prepares blocks on k - 1 validators, with a fast quorum of q
    PrepareOnFew,
    /// Prepares blocks whose fragments are not a codeword
    PrepareInvalidEncoding,
    /// Confirms intents for blobs that no validator has received
    ConfirmWithoutBlob,
    /// Certifies a chain of states at once with a bare quorum, and submits no certificate
    HiddenChain,
    /// Like hidden-chain, but builds and submits the certificate of the last state only
    TopCertificateOnly,
    /// Splits the honest validators between two chains, and then offers both to all
    ForkedChains,
    /// Proposes the descendants of a header that no validator has received
    BrokenChain,
    /// Uploads blobs to one validator at the app's full quota, and certifies none
    AbandonOnOne,
    /// Like abandon-on-one, to k - 1 validators
    AbandonBelowK,
    /// Like abandon-on-one, to k validators
    AbandonOnK,
}

impl AppBehavior {
    /// The attacks that concern one blob, one state or a few intents: the variants before `HiddenChain`.
    pub fn list_single_write_attacks() -> &'static [Self] {
        &<Self as clap::ValueEnum>::value_variants()[..Self::HiddenChain as usize]
    }

    /// Whether the attack lasts for [`Attack::duration`].
    pub fn is_continuous(self) -> bool {
        use AppBehavior::*;
        matches!(
            self,
            RivalHeader | AbandonOnOne | AbandonBelowK | AbandonOnK
        )
    }

    /// Whether the attack obtains certificates from a bare quorum, and withholds some.
    pub fn hides_certificates(self) -> bool {
        use AppBehavior::*;
        matches!(
            self,
            HiddenBlob | HiddenInvalidBlob | HiddenState | HiddenChain
        )
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Attack {
    pub behavior: AppBehavior,
    pub blob_size: usize,
    /// How long a continuous attack goes on. It makes at least one attempt.
    pub duration: Duration,
}

pub struct DishonestApp {
    client: Client,
    key: Ed25519SecretKey,
    quota: Quota,
    history: History,
    /// The head that the latest hidden state follows, if there is such a state.
    hidden_state_base: Mutex<Option<Option<Certificate>>>,
    abandoned_uploads: Mutex<AbandonedUploads>,
}

/// The certificates that an attack obtained.
type Certificates = Vec<Verified<Certificate>>;

impl DishonestApp {
    /// Adds its own vote recorder to `client`.
    pub fn new(client: Client, key: Ed25519SecretKey, grant: AppGrant, history: &History) -> Self {
        let (app_id, quota) = (key.app_id(), grant.quota);
        history.record_operation(history.now(), Operation::UnreliableApp { app_id });
        client.transport.add_credential(Credential {
            principal: Principal::App(grant),
            key: key.clone(),
        });
        Self {
            client: record_votes(client, history),
            key,
            quota,
            history: history.clone(),
            hidden_state_base: Mutex::default(),
            abandoned_uploads: Mutex::default(),
        }
    }

    pub fn app_id(&self) -> AppId {
        self.key.app_id()
    }

    /// Fails only if the app's head cannot be read. An attack on states extends the head that the
    /// validators know, so after a hidden state or an equivocation the sequence may stay blocked.
    pub async fn run_attack(&self, attack: Attack) -> Result<Certificates, ReadError> {
        let size = attack.blob_size;
        let head = Reader::new(self.client.clone())
            .get_app(self.app_id())
            .await?
            .head;
        let head = head.as_deref();
        let data_count = self.client.network.thresholds().data_fragment_count();
        Ok(match attack.behavior {
            AppBehavior::InconsistentFragments => {
                self.publish_state(head, self.encode_inconsistently(size))
                    .await
            }
            AppBehavior::NonZeroPadding => {
                self.publish_state(head, self.encode_with_padding(size))
                    .await
            }
            AppBehavior::Equivocation => self.equivocate(head, size).await,
            AppBehavior::SkippedPredecessor => self.skip_predecessor(head, size).await,
            AppBehavior::ForgedPredecessor => self.forge_predecessor(head, size).await,
            AppBehavior::UndispersedBlob => self.propose_undispersed_blob(head, size).await,
            AppBehavior::HiddenBlob => self.hide_blob(self.encode_correctly(size)).await,
            AppBehavior::HiddenInvalidBlob => {
                self.hide_blob(self.encode_inconsistently(size)).await
            }
            AppBehavior::HiddenState => self.hide_state(head, size).await,
            AppBehavior::RivalHeader => {
                self.propose_rival_header(head, size, attack.duration).await
            }
            AppBehavior::BadCertificates => self.submit_bad_certificates(head).await,
            AppBehavior::ForeignReplay => self.replay_foreign_messages(head, size).await,
            AppBehavior::UnsignedIntents => self.send_unsigned_intents(head, size).await,
            AppBehavior::PrepareOnFew => self.prepare_on_few(head, size).await,
            AppBehavior::PrepareInvalidEncoding => self.prepare_invalid_encodings(head, size).await,
            AppBehavior::ConfirmWithoutBlob => self.confirm_without_blobs(head, size).await,
            AppBehavior::HiddenChain => self.hide_chain(head, size).await,
            AppBehavior::TopCertificateOnly => self.publish_top_certificate(head, size).await,
            AppBehavior::ForkedChains => self.fork_chains(head, size).await,
            AppBehavior::BrokenChain => self.propose_broken_chain(head, size).await,
            AppBehavior::AbandonOnOne => self.abandon_uploads(1, attack).await,
            AppBehavior::AbandonBelowK => self.abandon_uploads(data_count - 1, attack).await,
            AppBehavior::AbandonOnK => self.abandon_uploads(data_count, attack).await,
        })
    }
}

/// Reads an app's key and grant.
pub fn read_app_directory(directory: &Path) -> Result<(Ed25519SecretKey, AppGrant), FileError> {
    let seed = read_key_file(&directory.join(APP_KEY_FILE), KeyRole::App)?;
    Ok((
        Ed25519SecretKey::from_seed(seed),
        read_grant_file(&directory.join(APP_GRANT_FILE))?,
    ))
}
