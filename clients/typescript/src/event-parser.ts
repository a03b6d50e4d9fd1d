/** Server-sent events. Unlike `EventSource`, it reports the id of a message without data. */

import { VerificationError } from "./errors.js";

const MAX_EVENT_LENGTH = 1 << 16;

export interface ServerEvent {
  name: string | undefined;
  data: string;
  id: string | undefined;
}

export class EventParser {
  readonly #decoder = new TextDecoder();
  #incompleteEvent = "";

  /** Returns the events that end in `chunk`. The gateway ends its lines with LF. */
  parseChunk(chunk: Uint8Array): ServerEvent[] {
    const text = this.#incompleteEvent + this.#decoder.decode(chunk, { stream: true });
    const events = text.split("\n\n");
    this.#incompleteEvent = events.pop() ?? "";
    if (this.#incompleteEvent.length > MAX_EVENT_LENGTH) {
      throw new VerificationError("malformed", `an event exceeds ${MAX_EVENT_LENGTH} characters`);
    }
    return events.map((event) => ({
      name: /^event: ?(.*)$/m.exec(event)?.[1],
      data: /^data: ?(.*)$/m.exec(event)?.[1] ?? "",
      id: /^id: ?(.*)$/m.exec(event)?.[1],
    }));
  }
}
