/** Amendments, as docs/formats.md specifies them. */

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { SIGNATURE_LENGTH, VOTE_KEY_LENGTH, verifyVoteKey } from "./bls.js";
import { readVotes, verifyQuorum } from "./certificate.js";
import {
  ByteReader,
  HASH_LENGTH,
  VerificationError,
  encodeString,
  encodeU16,
  hashWithDomain,
  parseHex,
} from "./encoding.js";
import {
  ED25519_KEY_LENGTH,
  MAX_RETENTION_MS,
  MIN_RETENTION_MS,
  checkAddress,
  checkDistinct,
  checkKeys,
  parseNetworkFile,
  type Committee,
  type Network,
  type Seat,
} from "./network.js";

const ED25519_SIGNATURE_LENGTH = 64;
const MAX_AMENDMENT_BYTES = 640 << 10;
const MAX_KEPT_GRANT_COUNT = 16_384;

type Amendment = ReturnType<typeof readAmendment>;

export function parseNetwork(text: string): Network {
  const { network, amendments } = parseNetworkFile(text);
  return applyAmendments(network, amendments);
}

export function applyAmendments(network: Network, amendments: readonly string[]): Network {
  return amendments.reduce(applyAmendment, network);
}

function applyAmendment(network: Network, text: string): Network {
  const reader = new ByteReader(parseHex(text));
  const amendment = readAmendment(reader);
  const size = reader.offset;
  const hash = bytesToHex(hashWithDomain("certda/v1/amendment", reader.bytes.subarray(0, size)));
  const statement = reader.readBytes(8 + HASH_LENGTH);
  const votes = readVotes(reader);
  reader.checkEnd();

  const known = network.committees[amendment.epoch];
  if (known) {
    checkRule(known.hash === hash, "conflict");
    return network;
  }
  const previous = network.committees[amendment.epoch - 1];
  checkRule(previous !== undefined, "wrong_epoch");
  checkRule(amendment.previousHash === previous.hash, "wrong_previous_hash");
  checkRule(votes.epoch === amendment.epoch - 1, "wrong_signing_epoch");
  checkRule(bytesToHex(statement.subarray(8)) === hash, "wrong_hash");
  runCheck("invalid_certificate", () =>
    verifyQuorum(network, "certda/v1/commit", statement, votes),
  );

  checkRule(size <= MAX_AMENDMENT_BYTES, "too_large");
  checkLists(network, amendment);
  const { retentionMs } = amendment;
  if (retentionMs !== undefined) {
    checkRule(previous.retentionMs !== undefined, "finite_retention");
    checkRule(
      retentionMs >= MIN_RETENTION_MS && retentionMs <= MAX_RETENTION_MS,
      "invalid_committee",
    );
  }
  const seats = runCheck("invalid_committee", () => replaceSeats(previous, amendment));
  const adminKey = amendment.adminChange?.adminKey ?? previous.adminKey;
  for (const key of [adminKey, ...seats.map(({ identityKey }) => identityKey)]) {
    checkRule(!hasSmallOrder(key), "small_order_key");
  }
  checkNewKeys(network, amendment);
  return {
    ...network,
    committees: [...network.committees, { hash, adminKey, retentionMs, seats }],
  };
}

function readAmendment(reader: ByteReader) {
  return {
    epoch: reader.readU16(),
    previousHash: reader.readHash(),
    addresses: reader.readList(() => new TextDecoder().decode(reader.readBytes(reader.readU32()))),
    seatChanges: reader.readList(() => ({
      seat: reader.readU16(),
      identityKey: reader.readBytes(ED25519_KEY_LENGTH),
      voteKeyBytes: reader.readBytes(VOTE_KEY_LENGTH),
      proofOfPossession: reader.readBytes(SIGNATURE_LENGTH),
      signature: reader.readBytes(ED25519_SIGNATURE_LENGTH),
    })),
    adminChange: reader.readOption(() => ({
      adminKey: reader.readBytes(ED25519_KEY_LENGTH),
      signature: reader.readBytes(ED25519_SIGNATURE_LENGTH),
      keptGrantHashes: reader.readList(() => reader.readHash()),
    })),
    retentionMs: reader.readOption(() => reader.readU64()),
  };
}

function checkLists({ validatorCount, quorum }: Network, amendment: Amendment): void {
  checkRule(amendment.addresses.length === validatorCount, "address_count");
  const seats = amendment.seatChanges.map(({ seat }) => seat);
  checkRule(seats.length <= validatorCount - quorum, "too_many_seats");
  checkRule(isStrictlyAscending([...seats, validatorCount]), "invalid_seats");
  const hashes = amendment.adminChange?.keptGrantHashes ?? [];
  checkRule(
    hashes.length <= MAX_KEPT_GRANT_COUNT && isStrictlyAscending(hashes),
    "invalid_kept_grants",
  );
}

function replaceSeats(previous: Committee, { addresses, seatChanges }: Amendment): Seat[] {
  const newAddresses = addresses.filter((address) => address !== "");
  newAddresses.forEach(checkAddress);
  checkDistinct(newAddresses);
  const seats = previous.seats.map((seat, index) => {
    const newAddress = addresses[index] ?? "";
    const address = newAddress === "" ? seat.address : newAddress;
    const change = seatChanges.find((change) => change.seat === index);
    if (!change) return { ...seat, address };
    const { identityKey, voteKeyBytes, proofOfPossession } = change;
    return {
      address,
      identityKey,
      voteKeyBytes,
      voteKey: verifyVoteKey(voteKeyBytes, proofOfPossession),
    };
  });
  checkKeys(seats);
  return seats;
}

function checkNewKeys(network: Network, { seatChanges, adminChange }: Amendment): void {
  const listKeys = (seat: Omit<Seat, "address" | "voteKey">) => [
    seat.identityKey,
    seat.voteKeyBytes,
  ];
  const knownKeys = new Set(
    network.committees
      .flatMap(({ adminKey, seats }) => [adminKey, ...seats.flatMap(listKeys)])
      .map((key) => bytesToHex(key)),
  );
  for (const key of [
    ...seatChanges.flatMap(listKeys),
    ...(adminChange ? [adminChange.adminKey] : []),
  ]) {
    checkRule(!knownKeys.has(bytesToHex(key)), "reused_key");
    knownKeys.add(bytesToHex(key));
  }
  const checkSignature = (
    key: Uint8Array,
    signature: Uint8Array,
    domain: string,
    fields: Uint8Array[],
  ) => {
    const message = concatBytes(encodeString(domain), hexToBytes(network.id), ...fields);
    checkRule(ed25519.verify(signature, message, key, { zip215: false }), "invalid_key_signature");
  };
  for (const { seat, identityKey, voteKeyBytes, signature } of seatChanges) {
    checkSignature(identityKey, signature, "certda/v1/new-validator", [
      encodeU16(seat),
      identityKey,
      voteKeyBytes,
    ]);
  }
  if (adminChange) {
    const { adminKey, signature } = adminChange;
    checkSignature(adminKey, signature, "certda/v1/new-admin", [adminKey]);
  }
}

function hasSmallOrder(key: Uint8Array): boolean {
  const allowNonCanonical = true;
  return (
    ed25519.utils.isValidPublicKey(key, allowNonCanonical) &&
    ed25519.Point.fromBytes(key, allowNonCanonical).isSmallOrder()
  );
}

function isStrictlyAscending(values: number[] | string[]): boolean {
  return values.slice(1).every((value, index) => (values[index] ?? value) < value);
}

function checkRule(isSatisfied: boolean, reason: string): asserts isSatisfied {
  if (!isSatisfied) throw new VerificationError(reason, "the amendment is not valid");
}

/** Gives any error of `check` the `reason`. */
function runCheck<T>(reason: string, check: () => T): T {
  try {
    return check();
  } catch (error) {
    throw new VerificationError(reason, String(error));
  }
}
