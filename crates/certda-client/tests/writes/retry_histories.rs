//! Every short history of an app that posts without sequences, against an oracle of what it can mean.
//!
//! Each history starts with a post of one block, and ends with a call that has the same content.

use crate::cluster::*;
use certda_client::Writer;
use std::sync::Arc;
use tokio::time::{sleep, timeout};

const REPEATED_BLOCK: u8 = 1;
const FIRST_SEQUENCE: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    /// Another block, or the retry of the last `DropPost`.
    Post,
    PostWithSequence,
    DropPost,
    Synchronize,
    FlushAndRestart,
    Crash,
    /// To the other one of two running writers.
    Switch,
}

const EVENTS: [Event; 7] = [
    Event::Post,
    Event::PostWithSequence,
    Event::DropPost,
    Event::Synchronize,
    Event::FlushAndRestart,
    Event::Crash,
    Event::Switch,
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Retry,
    NewState,
    SequenceRequired,
}

/// Uses only what the app has seen, and what its current writer can know of that.
fn list_allowed_outcomes(is_returned: bool, events: &[Event]) -> &'static [Outcome] {
    let has_any = |selected: &[Event]| events.iter().any(|event| selected.contains(event));
    let writer_changes = [Event::FlushAndRestart, Event::Crash, Event::Switch];
    let report_index = events.iter().position(|event| *event == Event::Synchronize);
    let Some(known_index) = is_returned.then_some(0).or(report_index) else {
        // An app that has continued its chain may or may not retry.
        let has_continued = has_any(&[Event::Post, Event::PostWithSequence, Event::DropPost]);
        return match (has_continued, has_any(&writer_changes)) {
            (false, false) => &[Outcome::Retry],
            (false, true) if events == [Event::Switch; 2] => &[Outcome::Retry],
            _ => &[Outcome::SequenceRequired],
        };
    };
    // The app has the outcome, so it means a new state. Another writer may not know that.
    let mut later_events = events[known_index..].iter().rev();
    match later_events.find(|own| **own == Event::Synchronize || writer_changes.contains(own)) {
        None | Some(Event::Synchronize) => &[Outcome::NewState],
        Some(_) => &[Outcome::NewState, Outcome::SequenceRequired],
    }
}

struct App {
    cluster: Arc<Cluster>,
    writer: Writer,
    standby: Writer,
    /// The number of each block is its sequence.
    block_count: u8,
    dropped_block: Option<u8>,
}

impl App {
    fn allocate_block(&mut self) -> u8 {
        self.block_count += 1;
        self.block_count - 1
    }

    /// Drops the post of a new block once the validators have its header.
    async fn drop_post(&mut self) -> u8 {
        let block_number = self.allocate_block();
        let mut post = std::pin::pin!(post_block(&self.writer, block_number));
        while self.cluster.list_signed_headers().len() < self.block_count.into() {
            timeout(ROUND_TRIP / 4, &mut post).await.unwrap_err();
        }
        block_number
    }

    async fn post_with_sequence(&self, block_number: u8, sequence: u64) {
        let post = (self.writer).post_block(create_block(block_number), ROOT, Some(sequence));
        assert_eq!(get_header(post.await).sequence, sequence);
    }

    fn restart_writer(&mut self) {
        self.cluster.kill_writers();
        (self.writer, self.standby) = (self.cluster.open_writer(), self.cluster.open_writer());
    }

    async fn apply_event(&mut self, event: Event) {
        // Lets the writer's task see that a call was dropped.
        sleep(ROUND_TRIP / 4).await;
        match event {
            Event::Post => {
                let dropped_block = self.dropped_block.take();
                let block_number = dropped_block.unwrap_or_else(|| self.allocate_block());
                let sequence = u64::from(block_number);
                let result = post_block(&self.writer, block_number).await;
                if dropped_block.is_some() && result.is_err() {
                    assert_sequence_required(result, sequence, self.block_count.into());
                    self.post_with_sequence(block_number, sequence).await;
                } else {
                    assert_eq!(get_header(result).sequence, sequence);
                }
            }
            Event::PostWithSequence => {
                let block_number = self.allocate_block();
                self.post_with_sequence(block_number, block_number.into())
                    .await;
            }
            Event::DropPost => self.dropped_block = Some(self.drop_post().await),
            Event::Synchronize => {
                let next_sequence = self.writer.synchronize().await.unwrap();
                assert_eq!(next_sequence, u64::from(self.block_count));
                self.dropped_block = None;
            }
            Event::FlushAndRestart => {
                self.writer.flush().await;
                self.restart_writer();
            }
            Event::Crash => self.restart_writer(),
            Event::Switch => std::mem::swap(&mut self.writer, &mut self.standby),
        }
    }
}

async fn run_history(is_returned: bool, events: &[Event]) -> Outcome {
    let cluster = Cluster::new();
    let mut app = App {
        writer: start_writer_with_one_state(&cluster).await,
        standby: cluster.open_writer(),
        cluster,
        block_count: REPEATED_BLOCK,
        dropped_block: None,
    };
    if is_returned {
        app.apply_event(Event::Post).await;
    } else {
        app.drop_post().await;
    }
    for event in events {
        app.apply_event(*event).await;
    }
    let result = post_block(&app.writer, REPEATED_BLOCK).await;
    if result.is_err() {
        assert_sequence_required(result, FIRST_SEQUENCE, app.block_count.into());
        return Outcome::SequenceRequired;
    }
    let sequence = get_header(result).sequence;
    if sequence == FIRST_SEQUENCE {
        return Outcome::Retry;
    }
    assert_eq!(sequence, u64::from(app.block_count));
    Outcome::NewState
}

async fn check_histories(is_returned: bool) {
    let mut histories = vec![Vec::new()];
    while let Some(events) = histories.pop() {
        println!("{events:?}");
        let outcome = run_history(is_returned, &events).await;
        let allowed_outcomes = list_allowed_outcomes(is_returned, &events);
        assert!(
            allowed_outcomes.contains(&outcome),
            "{events:?}: expected one of {allowed_outcomes:?}, found {outcome:?}"
        );
        if events.len() < 3 {
            histories.extend(EVENTS.map(|event| [&events[..], &[event]].concat()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_history_drops_a_block_that_equals_a_returned_one() {
    check_histories(true).await;
}

#[tokio::test(start_paused = true)]
async fn no_history_doubles_or_drops_a_block_that_equals_an_unreturned_one() {
    check_histories(false).await;
}
