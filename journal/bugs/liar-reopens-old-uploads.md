# A liar could reopen old uploads, and prolong every recovery

An adversarial review of completion found it by reading. In the simulation, a liar asked one validator for receipts on 200 settled uploads, and 134 votes were overdue 4.5 s after the last.

## Cause

A receipt reopens a settled vote. The fragment is already stored, so no app pays, and only the peer's budget of 400 requests a second applied.
Each reopened vote that the liar then claims delays recovering validators for 60 s, and waits for its polls behind the others.

## Fix

A peer reopens one vote a second, with a burst of 32. A limit for each app was rejected: a liar could use it up, and keep a hidden certificate from being completed.

## Still open

Every holder of an abandoned upload polls all validators. On a host whose cores that saturates, repair yields to the slow votes, and [was ten times slower](../fault-tests.md).

## Test

`a_liar_reopens_settled_votes_at_a_bounded_rate`.
