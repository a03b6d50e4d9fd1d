//! Random bytes from the kernel, for seeds and for TLS.
//!
//! Nothing uses AWS-LC's generator. Its exit handler frees it, and a thread that then asks for random
//! bytes aborts the process. See journal/bugs/abort-at-exit.md.

use aws_lc_rs::agreement::{PrivateKey, PublicKey, UnparsedPublicKey, X25519, agree};
use rustls::crypto::{
    ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup,
};
use rustls::{Error, NamedGroup, PeerMisbehaved};
use std::io;

const X25519_KEY_BYTES: usize = 32;

pub(crate) fn fill_random_bytes(mut buffer: &mut [u8]) -> io::Result<()> {
    while !buffer.is_empty() {
        // SAFETY: the pointer and the length describe `buffer`.
        let result = unsafe { libc::getrandom(buffer.as_mut_ptr().cast(), buffer.len(), 0) };
        match usize::try_from(result).map_err(|_| io::Error::last_os_error()) {
            Ok(byte_count) => buffer = &mut buffer[byte_count..],
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

#[derive(Debug)]
pub(crate) struct KernelRandom;

impl SecureRandom for KernelRandom {
    fn fill(&self, buffer: &mut [u8]) -> Result<(), GetRandomFailed> {
        fill_random_bytes(buffer).map_err(|_| GetRandomFailed)
    }
}

/// AWS-LC's X25519, with each private key from [`KernelRandom`].
#[derive(Debug)]
pub(crate) struct KernelSeededX25519;

impl SupportedKxGroup for KernelSeededX25519 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut secret = zeroize::Zeroizing::new([0; X25519_KEY_BYTES]);
        KernelRandom.fill(&mut *secret)?;
        let private_key = PrivateKey::from_private_key(&X25519, &*secret)
            .map_err(|error| Error::General(error.to_string()))?;
        let public_key = (private_key.compute_public_key())
            .map_err(|error| Error::General(error.to_string()))?;
        Ok(Box::new(KeyExchange {
            private_key,
            public_key,
        }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

struct KeyExchange {
    private_key: PrivateKey,
    public_key: PublicKey,
}

impl ActiveKeyExchange for KeyExchange {
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, Error> {
        let error = Error::from(PeerMisbehaved::InvalidKeyShare);
        // AWS-LC would also accept a key in DER.
        if peer_key.len() != X25519_KEY_BYTES {
            return Err(error);
        }
        let peer_key = UnparsedPublicKey::new(&X25519, peer_key);
        agree(&self.private_key, peer_key, error, |secret| {
            Ok(secret.into())
        })
    }

    fn pub_key(&self) -> &[u8] {
        self.public_key.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_key_exchange_agrees_with_that_of_rustls_and_refuses_invalid_keys() {
        let start_exchange = || KernelSeededX25519.start().unwrap();
        let peer = rustls::crypto::aws_lc_rs::kx_group::X25519.start().unwrap();
        let own = start_exchange();
        let own_key = own.pub_key().to_vec();
        assert_ne!(own_key, start_exchange().pub_key());
        assert_eq!(
            own.complete(peer.pub_key()).unwrap().secret_bytes(),
            peer.complete(&own_key).unwrap().secret_bytes()
        );
        for invalid_key in [&[0; 32], &own_key[1..]] {
            let error = start_exchange().complete(invalid_key).err();
            assert_eq!(error, Some(PeerMisbehaved::InvalidKeyShare.into()));
        }
    }
}
