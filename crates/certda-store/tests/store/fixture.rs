//! Networks, records and disks for the tests.

pub use certda_core::testing::create_network_with_retention;
use certda_core::*;
use certda_store::{Disk, MemoryDisk, OpenedStore, Store, open_directory};
use std::path::PathBuf;
use std::{fs, sync::Arc, time::Duration};
use xxhash_rust::xxh3::xxh3_64;

pub const VALIDATOR: ValidatorIndex = ValidatorIndex(1);
pub const START: Timestamp = Timestamp(1_800_000_000_000);

pub struct Random(pub u64);

impl Random {
    pub fn draw_below(&mut self, bound: u64) -> u64 {
        self.0 = xxh3_64(&self.0.to_be_bytes());
        self.0 % bound
    }
}

/// One block of an app's chain. Its signatures are filler: the store does not check them.
#[derive(Clone)]
pub struct Block {
    pub header: StateHeader,
    pub fragment: Fragment,
    pub timestamp: Timestamp,
    pub signers: SignerBitmap,
}

impl Block {
    pub fn new(
        network: &Network,
        app: u8,
        previous: Option<&Block>,
        size: usize,
        timestamp: Timestamp,
    ) -> Self {
        let app_id = AppId([app; 32]);
        let previous = previous.map(|block| &block.header);
        let mut random =
            Random(previous.map_or(0, |header| header.sequence + 1) << 8 | u64::from(app));
        let bytes: Vec<u8> = (0..size.div_ceil(8))
            .flat_map(|_| random.draw_below(u64::MAX).to_le_bytes())
            .collect();
        let blob = network.codec().encode_blob(app_id, bytes.into()).unwrap();
        let thresholds = network.thresholds();
        Self {
            header: StateHeader::new_successor(
                app_id,
                previous,
                blob.blob_id(),
                StateRoot([7; 32]),
            ),
            fragment: blob.get_fragment(VALIDATOR),
            timestamp,
            signers: SignerBitmap::from_signers(thresholds, thresholds.validator_indexes()),
        }
    }

    pub fn to_fragment_record(&self) -> Record {
        Record::Fragment {
            fragment: self.fragment.clone(),
            timestamp: self.timestamp,
        }
    }

    pub fn to_signed_header(&self) -> SignedHeader {
        SignedHeader {
            header: self.header,
            timestamp: self.timestamp,
            signature: Ed25519Signature([0xa1; 64]).into(),
        }
    }

    pub fn to_lock_record(&self) -> Record {
        Record::Lock(Lock {
            proposal: self.to_signed_header().into(),
            kind: LockKind::Own,
        })
    }

    pub fn to_blob_vote(&self, authorization: Authorization) -> Record {
        Record::BlobVote(BlobProposal {
            app_id: self.header.app_id,
            blob_id: self.header.blob_id,
            timestamp: self.timestamp,
            authorization,
        })
    }

    pub fn to_certificate(&self) -> Certificate {
        Certificate {
            subject: Subject::State(self.header),
            timestamp: self.timestamp,
            epoch: Epoch::FIRST,
            signers: self.signers.clone(),
            signature: BlsSignature([0xb2; 48]),
        }
    }

    pub fn to_key(&self) -> CertificateKey {
        CertificateKey::from_certificate(&self.to_certificate())
    }

    pub fn to_records(&self) -> [Record; 3] {
        [
            self.to_fragment_record(),
            self.to_lock_record(),
            Record::Certificate(self.to_certificate()),
        ]
    }
}

/// `count` blocks of `app`, one second apart.
pub fn create_chain(network: &Network, app: u8, count: u64, size: usize) -> Vec<Block> {
    let mut chain: Vec<Block> = Vec::new();
    for second in 0..count {
        chain.push(Block::new(
            network,
            app,
            chain.last(),
            size,
            START + Duration::from_secs(second),
        ));
    }
    chain
}

pub fn maintain_at(store: &Store, second: u64) {
    let elapsed = Duration::from_secs(second);
    store.maintain_storage(START + elapsed, elapsed).unwrap();
}

pub fn commit_records(store: &Store, records: &[Record]) {
    let position = store.append(records).unwrap();
    assert!(store.commit().unwrap() >= position);
}

pub fn commit_blocks(store: &Store, blocks: &[Block]) {
    blocks
        .iter()
        .for_each(|block| commit_records(store, &block.to_records()));
}

pub fn read_fragment(store: &Store, block: &Block) -> Option<Fragment> {
    store
        .read_fragment(block.header.blob_id)
        .unwrap()
        .map(|(fragment, _)| fragment)
}

pub fn get_promise(store: &Store, block: &Block) -> Option<Timestamp> {
    store
        .get_blob_status(block.header.blob_id)
        .unwrap()
        .promised
}

pub fn read_usage(store: &Store, app_id: AppId) -> Option<AppUsage> {
    Some(store.read_usage(&[app_id], Timestamp(0)).unwrap()?[0])
}

pub fn list_missing_ids(store: &Store) -> Vec<BlobId> {
    let missing = store.list_missing(None, usize::MAX).unwrap();
    assert_eq!(missing.len() as u64, store.get_statistics().missing_count);
    missing.iter().map(|blob| blob.blob_id).collect()
}

pub fn list_keys(store: &Store) -> Vec<CertificateKey> {
    let first = CertificateKey {
        timestamp: Timestamp(0),
        subject_hash: SubjectHash::ZERO,
    };
    let keys = store
        .list_certificate_keys(&first, Timestamp(u64::MAX), usize::MAX)
        .unwrap();
    let summaries = store.read_summaries(Bucket::ROOT).unwrap();
    assert_eq!(
        summaries
            .iter()
            .map(|summary| summary.certificate_count)
            .sum::<u64>(),
        keys.len() as u64
    );
    keys
}

pub enum Medium {
    Memory(MemoryDisk),
    Directory(tempfile::TempDir),
}

/// An initialized disk whose files a test can change.
pub struct Fixture {
    pub network: Arc<Network>,
    pub medium: Medium,
}

impl Fixture {
    pub fn new(network: Arc<Network>, medium: Medium) -> Self {
        let fixture = Self { network, medium };
        Store::initialize(&*fixture.open_disk(), &fixture.network, VALIDATOR).unwrap();
        fixture
    }

    pub fn in_memory(retention: Option<Duration>) -> (Self, MemoryDisk) {
        let disk = MemoryDisk::new();
        (
            Self::new(
                create_network_with_retention(4, retention),
                Medium::Memory(disk.clone()),
            ),
            disk,
        )
    }

    pub fn in_directory(network: Arc<Network>) -> (Self, PathBuf) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("data");
        (Self::new(network, Medium::Directory(directory)), path)
    }

    pub fn on_each_medium(retention: Option<Duration>) -> [Self; 2] {
        [
            Self::in_memory(retention).0,
            Self::in_directory(create_network_with_retention(4, retention)).0,
        ]
    }

    pub fn open_disk(&self) -> Arc<dyn Disk> {
        match &self.medium {
            Medium::Memory(disk) => Arc::new(disk.clone()),
            Medium::Directory(directory) => open_directory(&directory.path().join("data")).unwrap(),
        }
    }

    pub fn open_store(&self) -> OpenedStore {
        Store::open(self.open_disk(), self.network.clone(), VALIDATOR).unwrap()
    }

    /// Opens the store, and asserts that it reports no lock loss.
    pub fn open_intact(&self) -> Store {
        let opened = self.open_store();
        assert_eq!(opened.lock_loss, None);
        opened.store
    }

    pub fn list_segments(&self) -> Vec<String> {
        let mut names: Vec<String> = match &self.medium {
            Medium::Memory(disk) => disk.list_files().unwrap(),
            Medium::Directory(directory) => fs::read_dir(directory.path().join("data"))
                .unwrap()
                .map(|entry| entry.unwrap().file_name().into_string().unwrap())
                .collect(),
        };
        names.retain(|name| name.starts_with("segment-"));
        names.sort();
        names
    }

    pub fn read_file(&self, name: &str) -> Vec<u8> {
        match &self.medium {
            Medium::Memory(disk) => disk.get_file_content(name).unwrap(),
            Medium::Directory(directory) => {
                fs::read(directory.path().join("data").join(name)).unwrap()
            }
        }
    }

    /// Changes a file in place.
    pub fn edit_file(&self, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = self.read_file(name);
        edit(&mut bytes);
        match &self.medium {
            Medium::Memory(disk) => disk.set_file_content(name, bytes),
            Medium::Directory(directory) => {
                fs::write(directory.path().join("data").join(name), bytes).unwrap()
            }
        }
    }

    pub fn remove_file(&self, name: &str) {
        match &self.medium {
            Medium::Memory(disk) => disk.remove_file(name).unwrap(),
            Medium::Directory(directory) => {
                fs::remove_file(directory.path().join("data").join(name)).unwrap()
            }
        }
    }

    /// The segment and offset of the first copy of `record`. Its frame header is just before it.
    pub fn find_record(&self, record: &Record) -> (String, usize) {
        let body = encode(record);
        let find_in_segment = |name: String| {
            let offset = self
                .read_file(&name)
                .windows(body.len())
                .position(|window| window == body)?;
            Some((name, offset))
        };
        self.list_segments()
            .into_iter()
            .find_map(find_in_segment)
            .unwrap()
    }

    /// Flips a bit at `distance` from the start of `record`'s body.
    pub fn flip_bit(&self, record: &Record, distance: isize) {
        let (name, offset) = self.find_record(record);
        self.edit_file(&name, |bytes| {
            bytes[offset.strict_add_signed(distance)] ^= 0x10
        });
    }
}
