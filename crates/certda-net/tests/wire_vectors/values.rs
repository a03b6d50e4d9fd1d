//! Values for the fields of the messages. Fields of one type differ from each other, so that a
//! changed field order changes the bytes. No signature or Merkle path is valid.

use certda_core::*;

pub const APP_ID: AppId = AppId([0xa1; 32]);
pub const BLOB_ID: BlobId = BlobId([0xb1; 32]);
pub const PROOF_BLOB_ID: BlobId = BlobId([0xb2; 32]);
pub const BOOT_ID: BootId = BootId([0xb0; 16]);
pub const TIMESTAMP: Timestamp = Timestamp(1_800_000_000_000);
pub const LATER_TIMESTAMP: Timestamp = Timestamp(1_800_000_001_000);
pub const BLOB_SUBJECT: Subject = Subject::Blob {
    app_id: APP_ID,
    blob_id: BLOB_ID,
};
pub const ROUND: WriterRound = WriterRound {
    app_id: APP_ID,
    number: 5,
    nonce: (321, [0xb3; 16]),
    signature: WriterSignature {
        value: Ed25519Signature([0xe5; 64]),
        delegation: None,
    },
};
pub const DELEGATION: Delegation = Delegation {
    serial_number: std::num::NonZeroU64::MAX,
    writer_key: Ed25519PublicKey([0xd4; 32]),
    signature: Ed25519Signature([0xe8; 64]),
};
pub const MARK: Mark = Mark {
    round: ROUND,
    next_sequence: 258,
    replacement_end: 322,
    signature: Ed25519Signature([0xe7; 64]),
};
pub const PREPARED: IntentKind = IntentKind::Prepared {
    timestamp: TIMESTAMP,
    is_replacement: false,
    fast_quorum: 9,
};
pub const CONFIRMED: IntentKind = IntentKind::Confirmed {
    timestamp: TIMESTAMP,
    is_replacement: true,
};
pub const CONFIRMED_UPLOAD: IntentKind = IntentKind::ConfirmedUpload {
    timestamp: TIMESTAMP,
    is_replacement: true,
};
pub const BLOB_HEADER: BlobHeader = BlobHeader {
    app_id: APP_ID,
    size: 7,
    merkle_root: MerkleHash([0xc0; 32]),
};
pub const BUCKET: Bucket = Bucket {
    level: 2,
    index: 1_716_613,
};
pub const CERTIFICATE_KEY: CertificateKey = CertificateKey {
    timestamp: TIMESTAMP,
    subject_hash: SubjectHash([0xd2; 32]),
};

pub fn create_signed_header(state_root_byte: u8) -> SignedHeader {
    SignedHeader {
        header: StateHeader {
            app_id: APP_ID,
            sequence: 258,
            previous_header_hash: SubjectHash([0xd1; 32]),
            blob_id: BLOB_ID,
            state_root: StateRoot([state_root_byte; 32]),
        },
        timestamp: TIMESTAMP,
        signature: Ed25519Signature([0xe1; 64]).into(),
    }
}

pub fn create_replacement() -> StateProposal {
    StateProposal {
        signed_header: create_signed_header(0x51),
        kind: ProposalKind::Replacement,
    }
}

pub fn create_stored_denials() -> Box<StoredDenials> {
    Box::new(StoredDenials {
        subject: (APP_ID, 258),
        timestamp: LATER_TIMESTAMP,
        epoch: Epoch::FIRST,
        signers: SignerBitmap(vec![0xfb, 0x01]),
        signature: BlsSignature([0xf4; 48]),
    })
}

pub fn create_intent(kind: IntentKind) -> Intent {
    Intent {
        round: ROUND,
        header: *create_replacement().header(),
        kind,
        signature: Ed25519Signature([0xe6; 64]),
    }
}

pub fn create_intents() -> Intents {
    Intents {
        round: Some(ROUND),
        accepted: vec![create_intent(PREPARED)],
        mark: Some(MARK),
    }
}

pub fn create_amendment() -> CertifiedAmendment {
    let signature = Ed25519Signature([0xa1; 64]);
    let amendment = Amendment {
        epoch: Epoch(0x0103),
        previous_hash: AmendmentHash([0xa2; 32]),
        addresses: vec!["host:1".to_owned()],
        seat_changes: vec![SeatChange {
            seat: ValidatorIndex(5),
            identity_key: Ed25519PublicKey([0xa3; 32]),
            vote_key: BlsPublicKey([0xa4; 96]),
            proof_of_possession: BlsSignature([0xa5; 48]),
            signature,
        }],
        admin_change: Some(AdminChange {
            admin_key: Ed25519PublicKey([0xa6; 32]),
            signature,
            kept_grant_hashes: vec![[0xa7; 32]],
        }),
        retention_ms: Some(1000),
    };
    let certificate = Certificate {
        subject: CommitStatement {
            attempt: Timestamp(7),
            amendment_hash: amendment.compute_hash(),
        },
        timestamp: TIMESTAMP,
        epoch: Epoch(0x0102),
        signers: SignerBitmap(vec![0xfd, 0x02]),
        signature: BlsSignature([0xa8; 48]),
    };
    CertifiedAmendment {
        amendment,
        certificate,
    }
}

pub fn create_certificate() -> Certificate {
    Certificate {
        subject: BLOB_SUBJECT,
        timestamp: TIMESTAMP,
        epoch: Epoch::FIRST,
        signers: SignerBitmap(vec![0xfd, 0x02]),
        signature: BlsSignature([0xf1; 48]),
    }
}

pub fn create_fragment() -> Fragment {
    Fragment {
        header: BLOB_HEADER,
        index: FragmentIndex(3),
        merkle_path: vec![MerkleHash([0xc1; 32]), MerkleHash([0xc2; 32])],
        data: vec![1, 2, 3, 4].into(),
    }
}

pub fn create_grant() -> AppGrant {
    AppGrant {
        app_id: APP_ID,
        label: "ledger".to_owned(),
        serial_number: 9,
        signature: Ed25519Signature([0xe2; 64]),
        quota: Quota {
            bytes_per_second: 1000,
            requests_per_second: 20,
        },
    }
}

pub fn create_app_state() -> AppState {
    AppState {
        debt: None,
        intents: Intents::EMPTY,
        grant_standing: GrantStanding::FIRST,
        grant: Some(create_grant()),
        head: Some(create_certificate()),
        locks: Locks::from_iter([Lock {
            proposal: create_replacement(),
            kind: LockKind::Own,
        }]),
        fence: Some(LATER_TIMESTAMP),
        delegation: Some(DELEGATION),
        unresolved: UnresolvedVotes::EMPTY,
        attested: AttestedHeaders::EMPTY,
        equivocation: Some(Box::new(EquivocationProof {
            first: create_signed_header(0x52),
            second: create_signed_header(0x53),
        })),
    }
}

pub fn create_status() -> ValidatorStatus {
    ValidatorStatus {
        state: ValidatorState::Repairing,
        boot_id: BOOT_ID,
        time: TIMESTAMP,
        problem: Some("disk full".to_owned()),
        accepts_writes: false,
        warning: Some("slow disk".to_owned()),
        recovery: Some(certda_core::RecoveryProgress {
            reason: "restoring".to_owned(),
            completed_count: 11,
            total_count: 12,
        }),
        version: "1.2.3".to_owned(),
        app_count: 1,
        stored_bytes: 2,
        repair_backlog: 3,
        vote_count: 4,
        repaired_fragment_count: 5,
        repaired_bytes: 6,
        peer_bytes_received: 7,
        client_bytes_received: 8,
        cpu_time_us: 9,
        resident_bytes: 10,
        epoch: Epoch(0x0102),
        suspended_app_count: 3,
        deletion_time: Timestamp(1_700_000_000_000),
        agreement: AgreementStatus {
            reserved_attempt: LATER_TIMESTAMP,
            current_attempt: LATER_TIMESTAMP,
            approval: Some(create_prepared_amendment().draft_id()),
            lock: Some(create_prepared_amendment().draft_id()),
            is_recovering: false,
        },
    }
}

pub fn create_reservation() -> Reservation {
    let certificate = create_amendment().certificate;
    Certificate {
        subject: ReservationStatement,
        timestamp: TIMESTAMP,
        epoch: certificate.epoch,
        signers: certificate.signers,
        signature: certificate.signature,
    }
}

pub fn create_prepared_amendment() -> PreparedAmendment {
    let CertifiedAmendment {
        amendment,
        certificate,
    } = create_amendment();
    PreparedAmendment {
        amendment,
        certificate: Certificate {
            subject: ApprovalStatement {
                amendment_hash: certificate.subject.amendment_hash,
            },
            timestamp: TIMESTAMP,
            epoch: certificate.epoch,
            signers: certificate.signers,
            signature: certificate.signature,
        },
    }
}
