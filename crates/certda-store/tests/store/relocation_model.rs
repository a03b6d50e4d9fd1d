//! Random writes, relocation steps and faults, checked against a model of what was committed.

use crate::fixture::*;
use certda_core::*;
use certda_store::{Disk, MemoryDisk, Store, StoreError};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const RETENTION: Duration = Duration::from_secs(48);
const APP_COUNT: u8 = 3;
const STEP_COUNT: usize = 600;
const DEFAULT_SEED_COUNT: u64 = 30;

/// A lower bound on what the store holds: a power loss may also keep uncommitted records.
#[derive(Default)]
struct Model {
    promises: BTreeMap<BlobId, Timestamp>,
    certificates: BTreeMap<CertificateKey, Certificate>,
    locks: Vec<Lock>,
}

struct Run<'a> {
    fixture: Fixture,
    disk: MemoryDisk,
    store: Store,
    blocks: &'a [Block],
    random: Random,
    model: Model,
    uncommitted: Vec<Record>,
    /// The results of relocation steps that have not been appended.
    delayed_copies: Vec<Vec<Record>>,
    now: Timestamp,
    elapsed: Duration,
    /// A tombstone without a checkpoint loses the changes to `last_expired`.
    may_lack_last_expired: bool,
    copy_count: usize,
}

impl Run<'_> {
    fn draw_block(&mut self) -> Block {
        let index = self.random.draw_below(self.blocks.len() as u64);
        self.blocks[index as usize].clone()
    }

    fn draw_duration(&mut self, bound: Duration) -> Duration {
        Duration::from_millis(self.random.draw_below(to_milliseconds(bound)))
    }

    fn append_records(&mut self, records: &[Record]) -> Result<(), StoreError> {
        self.store.append(records)?;
        self.uncommitted.extend_from_slice(records);
        Ok(())
    }

    /// Appends a block that is new, or up to two retentions old. Its certificate may be a duplicate.
    fn append_block(&mut self, max_age: Duration) -> Result<(), StoreError> {
        let mut block = self.draw_block();
        block.timestamp = self.now - self.draw_duration(max_age);
        block.timestamp.0 -= block.timestamp.0 % 1000;
        let [fragment, _, certificate] = block.to_records();
        match self.random.draw_below(4) {
            0 => self.append_records(&[fragment]),
            1 => self.append_records(&[certificate]),
            _ => self.append_records(&[fragment, certificate]),
        }
    }

    /// Renews a fragment as a vote does, and prefers one whose copy is in flight.
    fn append_renewal(&mut self) -> Result<(), StoreError> {
        let codec = self.fixture.network.codec();
        let copied = (self.delayed_copies.iter().flatten()).find_map(|record| match record {
            Record::Fragment { fragment, .. } => Some(codec.compute_blob_id(&fragment.header)),
            _ => None,
        });
        let blob_id = copied.unwrap_or(self.draw_block().header.blob_id);
        let Some(&promised) = self.model.promises.get(&blob_id) else {
            return Ok(());
        };
        let timestamp = self.now.min(promised + self.draw_duration(RETENTION / 6));
        let record = match self.store.get_recent_fragment(blob_id) {
            Some(recent) if self.store.can_extend_promise(&recent, timestamp) => {
                Some(Record::Promise { blob_id, timestamp })
            }
            _ => (self.store.create_renewal(blob_id, timestamp)?).map(|(record, _)| record),
        };
        self.append_records(record.as_slice())
    }

    fn append_lock(&mut self) -> Result<(), StoreError> {
        let app = APP_COUNT + self.random.draw_below(100) as u8;
        let block = Block::new(&self.fixture.network, app, None, 8, START);
        self.append_records(&[block.to_lock_record()])
    }

    fn commit_group(&mut self) -> Result<(), StoreError> {
        self.store.commit()?;
        for record in self.uncommitted.drain(..) {
            let (blob_id, timestamp) = match record {
                Record::Promise { blob_id, timestamp } => (blob_id, timestamp),
                Record::Fragment {
                    fragment,
                    timestamp,
                } => {
                    let codec = self.fixture.network.codec();
                    (codec.compute_blob_id(&fragment.header), timestamp)
                }
                Record::Certificate(certificate) => {
                    let key = CertificateKey::from_certificate(&certificate);
                    self.model.certificates.insert(key, certificate);
                    continue;
                }
                Record::Lock(lock) => {
                    self.model.locks.push(lock);
                    continue;
                }
                record => panic!("unexpected record {record:?}"),
            };
            let promised = self.model.promises.entry(blob_id).or_default();
            *promised = timestamp.max(*promised);
        }
        Ok(())
    }

    /// The copies are committed, only appended, delayed or discarded.
    fn step_relocation(&mut self) -> Result<(), StoreError> {
        let Some(copies) = self.store.prepare_relocation()? else {
            return Ok(());
        };
        self.copy_count += copies.len();
        match self.random.draw_below(8) {
            0 => {}
            1 | 2 => self.delayed_copies.push(copies),
            3 => self.append_records(&copies)?,
            _ => {
                self.append_records(&copies)?;
                self.commit_group()?;
            }
        }
        Ok(())
    }

    /// The wall clock sometimes reads an hour ahead or behind.
    fn advance_time(&mut self) -> Result<(), StoreError> {
        let interval = self.draw_duration(Duration::from_secs(4));
        (self.now, self.elapsed) = (self.now + interval, self.elapsed + interval);
        let wall_time = match self.random.draw_below(20) {
            0 => self.now + Duration::from_secs(3600),
            1 => self.now - Duration::from_secs(3600),
            _ => self.now,
        };
        self.store.maintain_storage(wall_time, self.elapsed)
    }

    fn apply_random_action(&mut self) -> Result<(), StoreError> {
        match self.random.draw_below(100) {
            0..10 => self.append_block(Duration::from_secs(1))?,
            10..28 => self.append_block(2 * RETENTION)?,
            28..36 => self.append_renewal()?,
            36..38 => self.append_lock()?,
            38..48 => self.commit_group()?,
            48..70 => self.step_relocation()?,
            70..74 => {
                let copies = self.delayed_copies.pop().unwrap_or_default();
                self.append_records(&copies)?;
            }
            74..90 => self.advance_time()?,
            90..92 => drop(self.store.scrub_segments(8000)?),
            92..94 => (self.disk).fail_writes_after(Some(self.random.draw_below(40))),
            94 => self.disk.set_capacity(Some(0)),
            _ => self.disk.set_capacity(None),
        }
        Ok(())
    }

    /// After a power loss or a process kill.
    fn restart_store(mut self) -> Self {
        drop(self.store);
        self.disk.fail_writes_after(None);
        if self.random.draw_below(4) > 0 {
            self.disk.crash(self.random.draw_below(u64::MAX));
        }
        let opened = self.fixture.open_store();
        assert_eq!(opened.lock_loss, None);
        for lock in &self.model.locks {
            assert_eq!(
                &*opened.apps[&lock.header().app_id].locks,
                std::slice::from_ref(lock)
            );
        }
        for certificate in self.model.certificates.values() {
            let header = certificate.subject.state_header().unwrap();
            assert!(opened.apps[&header.app_id].next_sequence() > header.sequence);
        }
        self.store = opened.store;
        self.may_lack_last_expired |= self.store.get_statistics().damage_count > 0;
        self.uncommitted.clear();
        self.delayed_copies.clear();
        self.elapsed = Duration::ZERO;
        self
    }

    /// Relocates on a rebuilt index, which lacks the promises and `last_expired` of dropped segments.
    fn check_index_rebuild(mut self) {
        drop(self.store);
        self.disk.set_capacity(None);
        self.disk.crash(0);
        self.disk.remove_index().unwrap();
        self.store = self.fixture.open_store().store;
        (self.elapsed, self.may_lack_last_expired) = (Duration::ZERO, true);
        for _ in 0..20 {
            self.advance_time().unwrap();
            while let Some(copies) = self.store.prepare_relocation().unwrap() {
                commit_records(&self.store, &copies);
            }
            self.check_fragments();
            self.check_certificates();
            self.check_usage();
        }
    }

    fn is_live(&self, timestamp: Timestamp) -> bool {
        timestamp + RETENTION + self.fixture.network.parameters().clock_allowance >= self.now
    }

    fn list_live_promises(&self) -> impl Iterator<Item = (&Block, Timestamp)> {
        (self.blocks.iter())
            .filter_map(|block| Some((block, *self.model.promises.get(&block.header.blob_id)?)))
            .filter(|(_, promised)| self.is_live(*promised))
    }

    fn check_fragments(&self) {
        for (block, promised) in self.list_live_promises() {
            let fragment = read_fragment(&self.store, block);
            assert!(fragment.as_ref() == Some(&block.fragment), "{promised:?}");
        }
    }

    fn check_promises(&self) {
        for (block, promised) in self.list_live_promises() {
            let status = self.store.get_blob_status(block.header.blob_id).unwrap();
            assert!(status.promised >= Some(promised));
        }
    }

    /// Counts every blob that is stored and certified for a further time slot, and none twice or
    /// without a certificate in the inventory.
    fn check_usage(&self) {
        let has_fragment = |blob_id: &BlobId| {
            (self.model.promises.get(blob_id)).is_some_and(|promised| self.is_live(*promised))
        };
        let live = (self.model.certificates.values())
            .filter(|certificate| self.is_live(certificate.timestamp - RETENTION / 32))
            .map(|certificate| certificate.subject.blob_id());
        let min_count = BTreeSet::from_iter(live.filter(has_fragment)).len();
        self.store.update_summaries().unwrap();
        let subject_hashes = list_keys(&self.store)
            .into_iter()
            .map(|key| key.subject_hash);
        let max_count = BTreeSet::from_iter(subject_hashes).len();
        let usages = (0..APP_COUNT).map(|app| read_usage(&self.store, AppId([app; 32])).unwrap());
        let blob_count: u64 = usages.clone().map(|usage| usage.blob_count).sum();
        assert_eq!(
            usages.map(|usage| usage.blob_bytes).sum::<u64>(),
            1000 * blob_count
        );
        assert!(
            blob_count as usize >= min_count,
            "{blob_count} < {min_count}"
        );
        // A tombstone removes certificates from the inventory before a restarted clock expires them.
        assert!(blob_count as usize <= max_count || self.may_lack_last_expired);
    }

    fn check_certificates(&self) {
        for (key, certificate) in &self.model.certificates {
            let header = certificate.subject.state_header().unwrap();
            let states = self.store.read_states(header.app_id, header.sequence, 1);
            let state_timestamp = states.unwrap().first().map(|state| state.timestamp);
            let last_expired = self.store.read_last_expired(header.app_id).unwrap();
            assert!(!(last_expired.iter()).any(|expired| self.is_live(expired.timestamp)));
            if self.is_live(key.timestamp) {
                let stored = self.store.read_certificate(key).unwrap();
                assert_eq!(stored.as_ref(), Some(certificate));
                assert!(state_timestamp >= Some(key.timestamp));
            } else if state_timestamp.is_none() && !self.may_lack_last_expired {
                let expired = last_expired.as_ref().and_then(|c| c.subject.state_header());
                assert!(
                    expired.is_some_and(|expired| expired.sequence >= header.sequence),
                    "sequence {} is neither readable nor shown to have expired",
                    header.sequence
                );
            }
        }
    }
}

/// Returns the number of records that relocation steps returned.
fn run_seed(seed: u64, blocks: &[Block]) -> usize {
    println!("seed {seed}");
    let (fixture, disk) = Fixture::in_memory(Some(RETENTION));
    let mut run = Run {
        store: fixture.open_intact(),
        fixture,
        disk,
        blocks,
        random: Random(seed),
        model: Model::default(),
        uncommitted: Vec::new(),
        delayed_copies: Vec::new(),
        now: START,
        elapsed: Duration::ZERO,
        may_lack_last_expired: false,
        copy_count: 0,
    };
    for step in 1..=STEP_COUNT {
        let has_failed = matches!(run.apply_random_action(), Err(StoreError::Failed(_)));
        if has_failed || run.random.draw_below(100) == 0 {
            run = run.restart_store();
        }
        if has_failed || step % 10 == 0 {
            run.check_fragments();
            run.check_promises();
            run.check_certificates();
            run.check_usage();
            assert!(run.may_lack_last_expired || run.store.get_statistics().damage_count == 0);
        }
    }
    let copy_count = run.copy_count;
    run.check_index_rebuild();
    copy_count
}

/// `RELOCATION_SEEDS=START..END` runs other seeds.
#[test]
fn random_relocations_and_faults_lose_nothing_unexpired() {
    let seeds = std::env::var("RELOCATION_SEEDS").map_or(0..DEFAULT_SEED_COUNT, |text| {
        let (start, end) = text.split_once("..").unwrap();
        start.parse().unwrap()..end.parse().unwrap()
    });
    let network = create_network_with_retention(4, Some(RETENTION));
    let blocks: Vec<Block> = (0..APP_COUNT)
        .flat_map(|app| create_chain(&network, app, 30, 1000))
        .collect();
    let copy_count: usize = seeds.map(|seed| run_seed(seed, &blocks)).sum();
    println!("{copy_count} records were returned for copying");
    assert!(copy_count > 0);
}
