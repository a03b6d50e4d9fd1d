"""All recorded calls and faults, with the indexes that the checks share."""

from collections import defaultdict
from collections.abc import Container, Iterable
from dataclasses import dataclass

from .artifacts import CERTIFICATE_FILE, Certificate, Verifier
from .faults import (
    BYZANTINE_KIND,
    UNBOUNDED_MS,
    Fault,
    Interval,
    count_faulty,
    find_intervals_above,
)
from .network import Network
from .records import Call

STATE_POSTS = ("post_block", "post_state")
POSTS = (*STATE_POSTS, "post_blob")
OVERLOAD_POSTS = ("overload_blob", "overload_state")
# Around a killed writer. A `replacement_post` has other bytes than the two others.
RESTORE_POSTS = ("lost_post", "replacement_post", "restored_post")
# Of an app with two running gateways. A `contested_post` runs beside a call on the other one.
SWITCHOVER_POSTS = ("switchover_post", "contested_post", "stale_post")
# Of an app with a grant, during its revocation, and after it.
REVOCATION_POSTS = ("granted_post", "interrupted_post", "revoked_post", "revoked_blob")
# With an app's latest key, during the next delegation, and with the key that it has ended.
DELEGATION_POSTS = ("delegated_post", "handover_post", "ended_key_post")
# Of the apps that pause for minutes. An `idle_rival_post` has a sequence that is long certified.
OCCASIONAL_POSTS = ("large_post", "idle_post", "idle_rival_post")
UNIQUE_POSTS = (*SWITCHOVER_POSTS, *REVOCATION_POSTS, *DELEGATION_POSTS, *OCCASIONAL_POSTS)
BLOB_READS = ("get_block", "get_blob", "get_by_certificate", "replay_block")
StateKey = tuple[str, int]
# How far the clocks of the recording hosts and of the fault log may differ.
CLOCK_ERROR_MS = 250


@dataclass(frozen=True)
class Violation:
    message: str
    call: Call | None = None


class History:
    def __init__(
        self,
        network: Network,
        calls: Iterable[Call],
        faults: list[Fault],
        clock_error_ms: int = CLOCK_ERROR_MS,
    ) -> None:
        """`clock_error_ms` bounds the difference between the clocks of two clients."""
        self._clock_error_ms = clock_error_ms
        self.network = network
        self.verifier = Verifier(network)
        self.retention_ms = network.get_retention_ms()
        self.faults = faults
        self.calls = sorted(calls, key=lambda call: call.end_ms)
        self.malformed: list[Violation] = []
        self.proofs: dict[str, Call] = {}
        # By the hex of the file. The dictionaries below hold the first call that had each value.
        self.certificates: dict[str, Certificate] = {}
        self.certificate_calls: dict[Certificate, Call] = {}
        self.state_calls: dict[StateKey, Call] = {}
        self.blob_calls: dict[str, Call] = {}
        self._calls_by_operation: dict[str, list[Call]] = defaultdict(list)
        # The latest end of a promise on each blob.
        self.blob_expiry_ms: dict[str, int] = {}
        # By app, the runs of the test kit's dishonest behaviors.
        self.attacks: dict[str, list[Call]] = defaultdict(list)
        for call in self.calls:
            if call.operation.startswith("dishonest_app:") and call.app_id:
                self.attacks[call.app_id].append(call)
            self._calls_by_operation[call.operation].append(call)
            if call.artifact and call.artifact not in self.certificates:
                self._index_artifact(call)
        self.writes = [call for call in self.get_calls(*STATE_POSTS) if self.get_certificate(call)]
        self.honest_apps = {
            call.app_id for call in self.get_calls(*POSTS, *OVERLOAD_POSTS, *UNIQUE_POSTS)
        }
        self._replayed_sequences: dict[tuple[str, int], set[int]] = defaultdict(set)
        for call in self.get_calls("replay_block"):
            self._replayed_sequences[call.app_id, call.start_ms].add(call.sequence)
        self.statuses = [call for call in self.get_calls("status") if call.detail]
        self.nonvoting_counts = count_faulty(faults, self.statuses, "rR")
        self.unready_counts = count_faulty(faults, self.statuses, "R")
        self.write_outages = find_intervals_above(self.nonvoting_counts, network.fault_bound)
        self.read_outages = find_intervals_above(self.unready_counts, network.fault_bound)

    def _index_artifact(self, call: Call) -> None:
        try:
            is_proof = self.verifier.split_file(call.artifact)[0] != CERTIFICATE_FILE
            if is_proof and call.operation in ("get_proof", "replay_proof"):
                self.proofs.setdefault(call.artifact, call)
                return
            if call.operation == "get_range_proof":
                certificate = self.verifier.split_range_proof(call.artifact)[0]
            else:
                certificate = self.verifier.parse_certificate(call.artifact)
        except ValueError as error:
            self.malformed.append(Violation(str(error), call))
            return
        self.certificates[call.artifact] = certificate
        self.certificate_calls.setdefault(certificate, call)
        blob_id = certificate.blob_id
        self.blob_calls.setdefault(blob_id, call)
        expiry_ms = self.get_expiry_ms(call)
        self.blob_expiry_ms[blob_id] = max(expiry_ms, self.blob_expiry_ms.get(blob_id, 0))
        if certificate.is_state:
            self.state_calls.setdefault((certificate.app_id, certificate.sequence), call)

    def get_expiry_ms(self, call: Call) -> int:
        """The certificate of `call` has the retention of its own epoch."""
        certificate = self.certificates[call.artifact]
        retention_ms = self.verifier.committees[certificate.epoch].retention_ms
        return certificate.timestamp_ms + (retention_ms or UNBOUNDED_MS)

    def get_calls(self, *operations: str) -> list[Call]:
        return [call for operation in operations for call in self._calls_by_operation[operation]]

    def get_byzantine_validators(self, time_ms: int) -> set[int]:
        """Returns the validators that have run a Byzantine behavior by `time_ms`."""
        return {
            index
            for fault in self.faults
            if fault.kind == BYZANTINE_KIND and fault.start_ms <= time_ms
            for index in fault.validators
        }

    def get_fault_intervals(self, index: int, kinds: Container[str]) -> list[Interval]:
        return [
            Interval(fault.start_ms, fault.end_ms)
            for fault in self.faults
            if fault.kind in kinds and index in fault.validators
        ]

    def has_outage(self, start_ms: int, end_ms: int) -> bool:
        return any(outage.overlaps_range(start_ms, end_ms) for outage in self.write_outages)

    def get_outage_end_ms(self, start_ms: int, end_ms: int) -> int:
        """Returns the end of the last outage in the range, or 0."""
        outages = [item for item in self.write_outages if item.overlaps_range(start_ms, end_ms)]
        return outages[-1].end_ms if outages else 0

    def is_earlier(self, earlier: Call, later: Call) -> bool:
        """Returns whether `earlier` had certainly ended when `later` began."""
        error_ms = 0 if earlier.client == later.client else self._clock_error_ms
        return earlier.end_ms + error_ms < later.start_ms

    def get_replayed_sequences(self, replay: Call) -> set[int]:
        return self._replayed_sequences[replay.app_id, replay.start_ms]

    def get_certificate(self, call: Call) -> Certificate | None:
        return self.certificates.get(call.artifact)

    def find_state_root(self, app_id: str, sequence: int) -> str:
        """Returns an empty string if the record has no such state."""
        call = self.state_calls.get((app_id, sequence))
        return self.certificates[call.artifact].state_root if call else ""

    def find_target_call(self, read: Call) -> Call | None:
        """Returns the first call that showed a certificate for the state or blob of `read`."""
        if read.sequence >= 0:
            return self.state_calls.get((read.app_id, read.sequence))
        return self.blob_calls.get(read.blob_id)

    def find_blob_id(self, read: Call) -> str:
        target = self.find_target_call(read)
        return self.certificates[target.artifact].blob_id if target else read.blob_id
