//! Commits, maintenance, scrubs and reads on separate threads.

use crate::fixture::*;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{thread, time::Duration};

#[test]
fn concurrent_rollovers_and_checkpoints_lose_nothing() {
    // The wall clock stands still, so segments roll over by age and none expires.
    for fixture in Fixture::on_each_medium(Some(Duration::from_secs(600))) {
        let chains = [1, 2, 3].map(|app| create_chain(&fixture.network, app, 150, 5000));
        let (store, is_done) = (fixture.open_intact(), AtomicBool::new(false));
        thread::scope(|scope| {
            scope.spawn(|| {
                for minute in (0..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                    store
                        .maintain_storage(START, Duration::from_secs(minute * 60))
                        .unwrap();
                    store.scrub_segments(50_000).unwrap();
                }
            });
            let writers = chains.each_ref().map(|chain| {
                scope.spawn(|| {
                    for block in chain.iter() {
                        commit_records(&store, &block.to_records());
                        assert_eq!(read_fragment(&store, block).as_ref(), Some(&block.fragment));
                    }
                })
            });
            let results = writers.map(|writer| writer.join());
            is_done.store(true, Ordering::Relaxed);
            assert!(results.iter().all(Result::is_ok));
        });
        assert_eq!(store.get_statistics().damage_count, 0);
        drop(store);
        let store = fixture.open_intact();
        assert_eq!(list_keys(&store).len(), 450);
        assert!(
            chains
                .iter()
                .flatten()
                .all(|block| read_fragment(&store, block).is_some())
        );
    }
}
