# Invalid uploads beside one faulty validator prevent `ready` (open)

An independent test of the protocol found it with seven validators. An app uploads an invalid encoding to validators 0, 1 and 6, and validator 2 gets an empty disk.
After 240 s it is not `ready`, and `audit availability --all` exits with 3. By reading, a restarted validator waits too. No data is lost.

`43a83c5` does not have it. It came with the rule that a vote is not given up while its blob may be certified, which stays because the old rule lost data.

## Causes, by reading

- Validator 6 claims its fragment to all but f voters, and casts no vote. The proof has no quorum, but a vote becomes undecided only after more than f refusals for lack of claims.
- After 60 such uploads with more than f refusals, the proofs run one at a time for over 30 s each. An entry of `unclaimed_proofs` lasts 600 s, so they are never all undecided together.

## Left to try

- Count a round as unclaimed when f voters refuse for lack of claims and their votes would complete a quorum. First determine what a liar can then make a holder give up.
- End the proof of an uncertified blob at its first unclaimed round.

Neither is tested, and the repository has no test of the bug.
