//! Exhaustive model checks of the rules for changing the committee, which journal/epochs.md states.
//!
//! [`agreement`] chooses an amendment, [`handover`] carries an app's chain across epochs,
//! [`fragments`] a blob, and [`intents`] a takeover. [`revocation`] ends the writes of a key. Each rule
//! has a mutation that its model must refute. [`agreement`] calls the product's rules, and the others
//! contain their own.

mod agreement;
mod bit_set;
mod checker;
mod committee;
mod fragments;
mod handover;
mod intents;
mod revocation;
#[path = "../model_check/search.rs"]
mod search;
