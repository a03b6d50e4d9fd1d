/** Supplies `previous_state_root` at the sequences where a gateway requires it after `synchronize`. */

/** An app has at most this many sequences in flight. */
const WINDOW_LENGTH = 64n;

interface AppRoots {
  /** The sequence after the last one that needs a previous root. */
  endSequence: bigint;
  /** Boxed, so that a failed post removes only its own entry. */
  roots: Map<bigint, { stateRoot: string }>;
}

/**
 * Only the caller's own `synchronize` and posts count. A root that is read from the head would approve
 * a block that was built on another one.
 */
export class PostedRoots {
  readonly #apps = new Map<string, AppRoots>();

  recordSynchronization(appId: string, nextSequence: bigint, headRoot: string | undefined): void {
    const roots: AppRoots["roots"] = new Map();
    if (headRoot !== undefined) roots.set(nextSequence - 1n, { stateRoot: headRoot });
    this.#apps.set(appId, { endSequence: nextSequence + WINDOW_LENGTH, roots });
  }

  findPreviousRoot(appId: string, sequence: bigint): string | undefined {
    return this.#apps.get(appId)?.roots.get(sequence - 1n)?.stateRoot;
  }

  /** Returns the function that removes the entry again. */
  recordPost(appId: string, sequence: bigint, stateRoot: string): () => void {
    const app = this.#apps.get(appId);
    const entry = { stateRoot };
    if (app && sequence + 1n < app.endSequence && sequence + WINDOW_LENGTH >= app.endSequence) {
      app.roots.set(sequence, entry);
    }
    return () => {
      if (app?.roots.get(sequence) === entry) app.roots.delete(sequence);
    };
  }
}
