"""`check_holders` on a hidden blob that three of four validators signed."""

import struct
from dataclasses import replace

import pytest
from blake3 import blake3

from promise_check.codec import NODE_KEY, Codec
from promise_check.faults import Fault
from promise_check.history import History
from promise_check.holders import check_holders, check_sampled_holders, count_holders
from promise_check.records import Call
from promise_check.wire import FRAGMENT_PREFIX, INVALID_ENCODING_PREFIX, MESSAGE_PREFIX

from .builders import APP_ID, NETWORK, RETENTION_MS, START_MS, build_fault, sign_subject

CODEC = Codec(4)
FINAL_AUDIT = Call("final_availability", end_ms=START_MS + 60_000)
DENIAL = MESSAGE_PREFIX + b"\2"


def build_responses(seed: int) -> list[Call]:
    """Returns each validator's response with its fragment of one blob of 100 bytes."""
    fragments = [bytes([seed + index]) * 64 for index in range(4)]
    leaves = [CODEC._hash_leaf(index, data) for index, data in enumerate(fragments)]
    nodes = [blake3(leaves[index] + leaves[index + 1], key=NODE_KEY).digest() for index in (0, 2)]
    root = blake3(b"".join(nodes), key=NODE_KEY).digest()
    header = bytes.fromhex(APP_ID) + struct.pack("<Q", 100) + root
    blob_id = CODEC.hash_header(header)
    responses = []
    for validator_index in range(4):
        index = (validator_index + bytes.fromhex(blob_id)[0]) % 4
        path = leaves[index ^ 1] + nodes[index // 2 ^ 1]
        body = header + struct.pack("<HI64sI", index, 2, path, 64) + fragments[index]
        call = Call("get_fragment", blob_id=blob_id, validator_index=validator_index)
        responses.append(replace_payload(call, FRAGMENT_PREFIX + body))
    return responses


def replace_payload(response: Call, payload: bytes) -> Call:
    return replace(response, detail=payload.hex(), end_ms=FINAL_AUDIT.end_ms)


def build_proof_response(blob_id: str, signers: int = 0b0111) -> Call:
    """Returns validator 3's response that `blob_id` is invalid."""
    subject = b"\2" + bytes.fromhex(APP_ID + blob_id + PROOF[0].blob_id)
    body = bytes.fromhex(sign_subject(subject, START_MS, signers))[40:]
    return replace_payload(BLOB[3], INVALID_ENCODING_PREFIX + body)


BLOB, PROOF = build_responses(0), build_responses(10)
SIGNED = BLOB[:3]
POST = Call(
    "dishonest_post",
    artifact=sign_subject(b"\0" + bytes.fromhex(APP_ID + BLOB[0].blob_id), START_MS),
)
PROOF_RESPONSE = build_proof_response(BLOB[0].blob_id)
OTHER_PROOF_RESPONSE = build_proof_response(PROOF[0].blob_id)
FORGED_PROOF_RESPONSE = replace(
    PROOF_RESPONSE, detail=PROOF_RESPONSE.detail[:-96] + OTHER_PROOF_RESPONSE.detail[-96:]
)


def build_history(responses: list[Call], *byzantine_validators: int) -> History:
    faults = [Fault("byzantine", list(byzantine_validators), 0, 0, 0, 0)]
    return History(NETWORK, [POST, FINAL_AUDIT, *responses], faults)


@pytest.mark.parametrize(
    ("responses", "missing_holders"),
    [
        pytest.param([*SIGNED, replace_payload(BLOB[3], DENIAL)], {3}, id="never repaired"),
        pytest.param([*SIGNED, replace_payload(BLOB[3], b"")], {3}, id="no response"),
        pytest.param([], {0, 1, 2, 3}, id="never requested"),
        pytest.param([*SIGNED, replace(BLOB[2], validator_index=3)], {3}, id="wrong index"),
        pytest.param([*SIGNED, replace(BLOB[3], detail=PROOF[3].detail)], {3}, id="other blob"),
        pytest.param(
            [*SIGNED, replace(BLOB[3], detail=BLOB[3].detail[:-2] + "ff")], {3}, id="corrupt data"
        ),
        pytest.param([*SIGNED, replace(BLOB[3], detail=BLOB[3].detail[:-2])], {3}, id="truncated"),
        pytest.param([*SIGNED, PROOF_RESPONSE, *PROOF[1:]], {0}, id="proof not stored"),
        pytest.param([*SIGNED, FORGED_PROOF_RESPONSE, *PROOF], {3}, id="forged certificate"),
        pytest.param([*SIGNED, OTHER_PROOF_RESPONSE, *PROOF], {3}, id="other blob's proof"),
        pytest.param(
            [*SIGNED, build_proof_response(BLOB[0].blob_id, 0b0011), *PROOF], {3}, id="no quorum"
        ),
    ],
)
def test_reports_missing_holders(responses: list[Call], missing_holders: set[int]) -> None:
    history = build_history(responses)
    assert [count.missing_holders for count in count_holders(history)] == [missing_holders]
    assert [violation.call for violation in check_holders(history)] == [POST]


@pytest.mark.parametrize(
    "history",
    [
        pytest.param(build_history(BLOB), id="repaired"),
        pytest.param(build_history([*SIGNED, PROOF_RESPONSE, *PROOF]), id="proof stored"),
        pytest.param(build_history([*SIGNED, FORGED_PROOF_RESPONSE], 3), id="Byzantine validator"),
        pytest.param(
            build_history([replace(BLOB[0], end_ms=START_MS + RETENTION_MS)]), id="expired"
        ),
    ],
)
def test_accepts_record(history: History) -> None:
    assert list(check_holders(history)) == []


def test_byzantine_holder_does_not_replace_an_honest_one() -> None:
    assert len(list(check_holders(build_history(SIGNED, 0)))) == 1


WIPE_MS = START_MS + 100_000
WIPE = build_fault("wiped_disk", [3], WIPE_MS, WIPE_MS)
LONG_CRASH = build_fault("crash", [3], START_MS - 1, WIPE_MS)
BIT_FLIP = build_fault("bit_flip", [3], WIPE_MS, WIPE_MS)
EARLIER_BIT_FLIP = build_fault("bit_flip", [3], START_MS - 1, START_MS - 1)
UNREPAIRED = [*SIGNED, replace_payload(BLOB[3], DENIAL)]
NEVER_MS = START_MS + RETENTION_MS


@pytest.mark.parametrize(
    ("responses", "sample_ms", "faults", "ready_ms", "expected_indexes"),
    [
        pytest.param(BLOB, START_MS + 60_000, [], NEVER_MS, [], id="held"),
        pytest.param([*SIGNED, PROOF_RESPONSE, *PROOF], WIPE_MS, [], NEVER_MS, [], id="proof"),
        pytest.param(UNREPAIRED, START_MS + 59_999, [], NEVER_MS, [], id="before the limit"),
        pytest.param(UNREPAIRED, START_MS + 60_000, [], NEVER_MS, [3], id="at the limit"),
        pytest.param(UNREPAIRED, WIPE_MS + 2, WIPE, WIPE_MS + 1, [3], id="falsely ready"),
        pytest.param(UNREPAIRED, WIPE_MS + 239_999, WIPE, NEVER_MS, [], id="recovering"),
        pytest.param(UNREPAIRED, WIPE_MS + 240_000, WIPE, NEVER_MS, [3], id="never ready"),
        pytest.param(UNREPAIRED, WIPE_MS + 2, LONG_CRASH, WIPE_MS + 1, [3], id="missed while down"),
        pytest.param(UNREPAIRED, WIPE_MS + 1, BIT_FLIP, NEVER_MS, [], id="damaged"),
        pytest.param(UNREPAIRED, WIPE_MS, EARLIER_BIT_FLIP, NEVER_MS, [3], id="after the damage"),
        pytest.param(UNREPAIRED, NEVER_MS, [], NEVER_MS, [], id="expired"),
        pytest.param(
            UNREPAIRED, WIPE_MS, build_fault("byzantine", [3], 0, 0), NEVER_MS, [], id="Byzantine"
        ),
    ],
)
def test_sampled_holders(
    responses: list[Call],
    sample_ms: int,
    faults: list[Fault],
    ready_ms: int,
    expected_indexes: list[int],
) -> None:
    samples = [
        replace(call, operation="sample_fragment", start_ms=sample_ms, end_ms=sample_ms)
        for call in responses
    ]
    status = Call("status", start_ms=ready_ms, end_ms=ready_ms, detail="RRRR")
    # A backlog does not withdraw the claim of `ready`.
    backlogs = [
        replace(status, operation="backlog", start_ms=time_ms, detail="RRR-")
        for time_ms in (0, ready_ms)
    ]
    history = History(
        NETWORK, [replace(POST, end_ms=START_MS), status, *backlogs, *samples], faults
    )
    calls = [violation.call for violation in check_sampled_holders(history)]
    assert [call.validator_index for call in calls if call] == expected_indexes
