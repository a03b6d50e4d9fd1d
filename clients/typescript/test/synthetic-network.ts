/** A network whose secret keys the test holds, signed with the reference implementation. */

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { applyAmendments, computeBlobId, parseNetwork, type Network } from "../src/index.js";
import { POSSESSION_TAG, VOTE_TAG } from "./reference/bls.js";
import {
  encodeString,
  encodeU16,
  encodeU32,
  encodeU64,
  hashWithDomain,
} from "./reference/encoding.js";

const TIMESTAMP = encodeU64(1_800_000_000_000n);

function signMessage(scalar: bigint, message: Uint8Array, tag: string): Uint8Array {
  return bls12_381.shortSignatures.hash(message, tag).multiplyUnsafe(scalar).toBytes(true);
}

function createKeys(index: number) {
  const seed = hashWithDomain("test", encodeU32(index));
  const scalar = bytesToNumberBE(seed.subarray(1));
  const voteKey = bls12_381.G2.Point.BASE.multiplyUnsafe(scalar).toBytes(true);
  const proof = signMessage(scalar, voteKey, POSSESSION_TAG);
  return { seed, scalar, voteKey, proof, identityKey: ed25519.getPublicKey(seed) };
}

export interface SyntheticState {
  sequence: number;
  hash: Uint8Array;
  certificate: Uint8Array;
  bytes: Uint8Array;
}

export class SyntheticNetwork {
  /** By epoch. */
  readonly networks: Network[];
  /** In hex, from epoch 1 on. */
  readonly amendments: string[] = [];
  /** The secret vote keys by epoch and seat. */
  readonly #scalars: bigint[][];
  /** The secret identity keys by epoch and seat. */
  readonly #seeds: Uint8Array[][];

  constructor(readonly validatorCount: number) {
    const validators = Array.from({ length: validatorCount }, (_, index) => createKeys(index));
    const tables = validators.map(
      ({ identityKey, voteKey, proof }, index) => `
        [[validators]]
        address = "127.0.0.1:${1000 + index}"
        identity_key = "${bytesToHex(identityKey)}"
        vote_key = "${bytesToHex(voteKey)}"
        proof_of_possession = "${bytesToHex(proof)}"`,
    );
    const toml = `
      format_version = 1
      admin_key = "${bytesToHex(createKeys(-1).identityKey)}"
      parameters = { max_blob_bytes = "64MiB", vote_window = "30s", clock_allowance = "5s" }`;
    this.networks = [parseNetwork(toml + tables.join(""))];
    this.#scalars = [validators.map(({ scalar }) => scalar)];
    this.#seeds = [validators.map(({ seed }) => seed)];
  }

  get network(): Network {
    return this.networks.at(-1) as Network;
  }

  /** Starts the next epoch, in which `seat` has new keys. */
  replaceValidator(seat: number): void {
    const { id, epoch, amendmentHash } = this.network;
    const keys = createKeys(this.validatorCount + epoch);
    const fields = concatBytes(encodeU16(seat), keys.identityKey, keys.voteKey);
    const message = concatBytes(encodeString("certda/v1/new-validator"), hexToBytes(id), fields);
    const scalars = this.#scalars[epoch] ?? [];
    const amendment = concatBytes(
      encodeU16(epoch + 1),
      hexToBytes(amendmentHash),
      encodeU32(this.validatorCount),
      ...scalars.map((_, index) => encodeString(`127.0.0.1:${1000 + index}`)),
      encodeU32(1),
      fields,
      keys.proof,
      ed25519.sign(message, keys.seed),
      Uint8Array.of(0, 0),
    );
    const statement = concatBytes(TIMESTAMP, hashWithDomain("certda/v1/amendment", amendment));
    const votes = this.#signVotes("certda/v1/commit", statement, epoch);
    const certified = bytesToHex(concatBytes(amendment, statement, votes));
    this.amendments.push(certified);
    this.networks.push(applyAmendments(this.network, [certified]));
    this.#scalars.push(scalars.with(seat, keys.scalar));
    this.#seeds.push((this.#seeds[epoch] ?? []).with(seat, keys.seed));
  }

  /** In hex, the statement of `signers` that they store the header with `hash`. */
  confirmState(hash: Uint8Array, signers: number[], epoch = this.network.epoch): string {
    const message = concatBytes(
      encodeString("certda/v1/state-confirmation"),
      hexToBytes(this.network.id),
      encodeU64(BigInt(epoch)),
      hash,
    );
    const signatures = signers.flatMap((seat) => [
      encodeU16(seat),
      ed25519.sign(message, this.#seeds[epoch]?.[seat] ?? new Uint8Array(32)),
    ]);
    return bytesToHex(concatBytes(encodeU16(epoch), encodeU32(signers.length), ...signatures));
  }

  certifyState(
    appId: string,
    previous: SyntheticState | undefined,
    bytes: Uint8Array,
    epoch = this.network.epoch,
    timestamp = TIMESTAMP,
  ): SyntheticState {
    const sequence = previous ? previous.sequence + 1 : 0;
    const subject = concatBytes(
      Uint8Array.of(1),
      hexToBytes(appId),
      encodeU64(BigInt(sequence)),
      previous?.hash ?? new Uint8Array(32),
      hexToBytes(computeBlobId(this.network, appId, bytes)),
      new Uint8Array(32),
    );
    const hash = hashWithDomain("certda/v1/subject", subject);
    const certificate = concatBytes(
      utf8ToBytes("certda"),
      Uint8Array.of(epoch === 0 ? 1 : 2),
      hexToBytes(this.network.id),
      Uint8Array.of(0),
      subject,
      this.#signVotes("certda/v1/vote", concatBytes(Uint8Array.of(1), hash), epoch, timestamp),
    );
    return { sequence, hash, certificate, bytes };
  }

  /** The part of a certificate that follows its subject, from a random quorum. */
  #signVotes(
    domain: string,
    statement: Uint8Array,
    epoch: number,
    timestamp = TIMESTAMP,
  ): Uint8Array {
    const signers = (this.#scalars[epoch] ?? [])
      .map((scalar, index) => ({ scalar, index, rank: Math.random() }))
      .sort((left, right) => left.rank - right.rank)
      .slice(0, this.network.quorum);
    const bitmap = new Uint8Array(Math.ceil(this.validatorCount / 8));
    for (const { index } of signers) {
      bitmap[index >> 3] = (bitmap[index >> 3] ?? 0) | (1 << (index % 8));
    }
    const scalar = signers.reduce((sum, signer) => sum + signer.scalar, 0n);
    const message = concatBytes(
      encodeString(domain),
      hexToBytes(this.network.id),
      encodeU64(BigInt(epoch)),
      statement,
      timestamp,
    );
    const signature = signMessage(scalar % bls12_381.fields.Fr.ORDER, message, VOTE_TAG);
    return concatBytes(timestamp, encodeU16(bitmap.length), encodeU16(epoch), bitmap, signature);
  }
}
