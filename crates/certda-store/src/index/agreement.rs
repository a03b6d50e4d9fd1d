//! The latest `Record::Agreement`.

use super::{Index, keys, unseal_entry};
use crate::envelope::seal_value;
use crate::{Store, StoreError};
use certda_core::AgreementState;
use std::io;

impl Index {
    pub fn load_agreement(&mut self) -> io::Result<()> {
        self.tables.agreement_entry = self.tables.base.get_value(keys::AGREEMENT_KEY)?;
        self.read_agreement().map(drop)
    }

    fn read_agreement(&self) -> io::Result<(u64, AgreementState)> {
        let unseal = |bytes: &[u8]| unseal_entry(bytes, "the state of the next amendment");
        let entry = self
            .tables
            .agreement_entry
            .as_deref()
            .map(unseal)
            .transpose()?;
        Ok(entry.unwrap_or_default())
    }

    pub(super) fn add_agreement(
        &mut self,
        revision: u64,
        state: &AgreementState,
    ) -> io::Result<()> {
        if self.read_agreement()?.0 < revision {
            let entry = seal_value(&(revision, state));
            self.tables.agreement_entry = Some(entry.clone());
            self.tables.put_bytes(keys::AGREEMENT_KEY.into(), entry);
        }
        Ok(())
    }
}

impl Store {
    /// The revision and the state of the latest committed `Record::Agreement`, or revision 0.
    pub fn read_agreement(&self) -> Result<(u64, AgreementState), StoreError> {
        Ok(self.read_index(Index::read_agreement)?)
    }
}
