use crate::committee::{Committee, *};
use certda_core::*;

fn create_file() -> (Artifact, NetworkId, Vec<u8>) {
    let committee = Committee::new(4);
    let artifact = Artifact::Certificate(committee.certify_subject(create_subject(0), 0..3));
    let bytes = artifact.to_bytes(committee.network.id());
    (artifact, committee.network.id(), bytes)
}

#[test]
fn parses_binary_and_hex_as_users_save_it() {
    let (artifact, network_id, bytes) = create_file();
    let text = hex::encode(&bytes);
    let saved_text = format!("\u{feff}\r\n0x{}\r\n", text.to_uppercase());
    for input in [&bytes, text.as_bytes(), saved_text.as_bytes()] {
        assert_eq!(
            Artifact::from_bytes(input, network_id),
            Ok(artifact.clone())
        );
    }
}

#[test]
fn reports_truncation_at_every_length() {
    let (_, network_id, bytes) = create_file();
    for size in 0..bytes.len() {
        for input in [&bytes[..size], hex::encode(&bytes[..size]).as_bytes()] {
            assert_eq!(
                Artifact::from_bytes(input, network_id),
                Err(ArtifactError::Truncated { size })
            );
        }
    }
}

#[test]
fn names_the_cause_of_a_refusal() {
    let (_, network_id, bytes) = create_file();
    let parse = |bytes: &[u8]| Artifact::from_bytes(bytes, network_id).unwrap_err();
    let replace_byte =
        |index: usize, value| [&bytes[..index], &[value], &bytes[index + 1..]].concat();
    assert_eq!(
        parse(&replace_byte(6, 3)),
        ArtifactError::UnsupportedVersion(3)
    );
    assert_eq!(parse(b"00112233445566"), ArtifactError::WrongMagic);
    assert!(matches!(
        parse(b"\xff\xfe binary"),
        ArtifactError::InvalidHex(_)
    ));
    assert!(matches!(
        parse(&replace_byte(39, 0xff)),
        ArtifactError::Malformed(_)
    ));
    assert!(matches!(
        parse(&[&bytes[..], &[0]].concat()),
        ArtifactError::Malformed(_)
    ));
    assert_eq!(
        Artifact::from_bytes(&bytes, NetworkId::ZERO),
        Err(ArtifactError::WrongNetwork {
            expected: NetworkId::ZERO,
            actual: network_id
        })
    );
}
