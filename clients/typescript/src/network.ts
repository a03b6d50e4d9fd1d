/** The network file: a verifier's only trusted input. */

import { checkArray, checkObject, checkType, parseFile, type Bytes } from "./arguments.js";
import { encodeBytes, encodeList, encodeU32, getCore, type REQUEST_TAGS } from "./core.js";

/** The verified committees of all epochs up to `epoch`. It never changes. */
export interface Network {
  /** The hash of the committee and the parameters of epoch 0, which every vote signs. */
  readonly id: string;
  /** The latest known epoch: the number of amendments. */
  readonly epoch: number;
  /** The hash of the latest amendment, which binds all earlier ones. In epoch 0 it is `id`. */
  readonly amendmentHash: string;
  readonly validatorCount: number;
  /** The signers that a certificate needs. */
  readonly quorum: number;
  readonly maxBlobBytes: number;
  /** The size limit of a blob that holds an invalid encoding proof, and so of any blob. */
  readonly maxStoredBlobBytes: number;
  /** How long after its timestamp a certificate of `epoch` is kept; undefined if unlimited. */
  readonly retentionMs: bigint | undefined;
  /** The network file, with all amendments. */
  readonly toml: string;
}

type NetworkView = Omit<Network, "retentionMs"> & { handle: number; retentionMs: number | null };

/** Checks one signature for each validator and each amendment, so parse once and keep the result. */
export function parseNetwork(file: Bytes | string): Network {
  const fields = encodeBytes(parseFile(file));
  return createNetwork(getCore().sendRequest("parseNetwork", fields) as NetworkView);
}

/**
 * Verifies consecutive certified amendments, in hex, and returns the network after the last. One
 * of a known epoch changes nothing, and fails with `conflicting_amendment` if it differs.
 */
export function applyAmendments(network: Network, amendments: readonly string[]): Network {
  checkArray("amendments", amendments);
  const fields = encodeList(Array.from(amendments, parseFile));
  const view = sendNetworkRequest(network, "applyAmendments", fields);
  return createNetwork(view as NetworkView);
}

export function checkNetwork(network: Network): void {
  checkObject("network", network);
  checkType("network.toml", network.toml, "string");
}

/** Parses `network` again if it is a copy, as in a worker, or if the instance has been replaced. */
export function sendNetworkRequest(
  network: Network,
  name: keyof typeof REQUEST_TAGS,
  fields: readonly Uint8Array[],
): unknown {
  checkNetwork(network);
  const core = getCore();
  let handle = core.handles.get(network);
  if (handle === undefined) {
    ({ handle } = core.sendRequest("parseNetwork", encodeBytes(network.toml)) as NetworkView);
    core.registerHandle(network, handle);
  }
  return core.sendRequest(name, [encodeU32(handle), ...fields]);
}

function createNetwork({ handle, retentionMs, ...fields }: NetworkView): Network {
  const network = Object.freeze({
    ...fields,
    retentionMs: retentionMs === null ? undefined : BigInt(retentionMs),
  });
  getCore().registerHandle(network, handle);
  return network;
}
