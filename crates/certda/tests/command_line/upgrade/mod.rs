//! This build on the whole networks that earlier releases wrote.

mod fixture;
mod release_4991db9;
mod release_8c8d821;
mod scenarios;
