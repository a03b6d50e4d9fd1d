"""The network file, as docs/protocol.md specifies it. Only whole numbers of units are parsed."""

import re
import tomllib
from dataclasses import dataclass
from typing import Self

UNITS = {"ms": 1, "s": 1000, "m": 60_000, "h": 3_600_000}
UNITS |= {"day": 86_400_000, "days": 86_400_000, "B": 1, "KiB": 2**10, "MiB": 2**20, "GiB": 2**30}


def parse_quantity(value: str | int) -> int:
    """Returns milliseconds or bytes."""
    if isinstance(value, int):
        return value
    if not re.fullmatch(r"(\d+ ?[A-Za-z]+ ?)+", value):
        raise ValueError(f"{value!r} is not a sum of whole numbers of {', '.join(UNITS)}")
    terms = re.findall(r"(\d+) ?([A-Za-z]+)", value)
    return sum(int(number) * UNITS[unit] for number, unit in terms)


@dataclass(frozen=True)
class Network:
    admin_key: bytes
    max_blob_bytes: int
    vote_window_ms: int
    clock_allowance_ms: int
    retention_ms: int | None
    identity_keys: tuple[bytes, ...]
    vote_keys: tuple[bytes, ...]
    addresses: tuple[str, ...]
    # Certified, from epoch 1 on. The keys and parameters above are those of epoch 0.
    amendments: tuple[bytes, ...] = ()

    @classmethod
    def parse_toml(cls, text: str) -> Self:
        document = tomllib.loads(text)
        parameters, validators = document["parameters"], document["validators"]
        return cls(
            bytes.fromhex(document["admin_key"]),
            parse_quantity(parameters["max_blob_bytes"]),
            parse_quantity(parameters["vote_window"]),
            parse_quantity(parameters["clock_allowance"]),
            parse_quantity(parameters["retention"]) if "retention" in parameters else None,
            tuple(bytes.fromhex(validator["identity_key"]) for validator in validators),
            tuple(bytes.fromhex(validator["vote_key"]) for validator in validators),
            tuple(validator["address"] for validator in validators),
            tuple(map(bytes.fromhex, document.get("amendments", []))),
        )

    @property
    def validator_count(self) -> int:
        return len(self.vote_keys)

    @property
    def fault_bound(self) -> int:
        return (self.validator_count - 1) // 3

    @property
    def abstention_ms(self) -> int:
        """How long a validator that lost its locks does not vote."""
        return self.vote_window_ms + 2 * self.clock_allowance_ms

    def get_retention_ms(self) -> int:
        if self.retention_ms is None:
            raise ValueError("the network file has no retention, which this check requires")
        return self.retention_ms
