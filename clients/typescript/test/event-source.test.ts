/** The gateway's event stream, with the `EventSource` of Chromium. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { GatewayClient } from "../src/index.js";
import { LocalNetwork } from "../src/testing.js";
import { launchBrowser } from "./browser.js";

const browser = await launchBrowser();
const localNetwork = await LocalNetwork.start(4, 1);
after(() => Promise.all([browser.close(), localNetwork.stop()]));

test("an EventSource outlasts an outage at its start and a restart of its gateway", async () => {
  const writer = await localNetwork.startGateway();
  const client = new GatewayClient({ url: writer.url, network: await localNetwork.readNetwork() });
  const [appId = ""] = writer.appIds;
  await localNetwork.runLocalnet("kill", "0-1");
  const gateway = await localNetwork.startGateway(0, "--timeout=1s");
  const page = await browser.newPage();
  page.setDefaultTimeout(90_000);
  await page.goto(gateway.url);
  const followers = await page.evaluateHandle(
    (queries) =>
      queries.map((query) => {
        const source = new EventSource(`/v1/events?${query}`);
        const follower = { source, sequences: new Array<number>() };
        follower.source.onmessage = ({ data }: MessageEvent<string>) => {
          const { sequence } = JSON.parse(data) as { sequence: number };
          if (!follower.sequences.includes(sequence)) follower.sequences.push(sequence);
        };
        return follower;
      }),
    [`app_id=${appId}`, ""],
  );
  const waitForSequence = (sequence: number) =>
    page.waitForFunction(([all, last]) => all.every(({ sequences }) => sequences.includes(last)), [
      followers,
      sequence,
    ] as const);
  const postBlock = (sequence: number) =>
    client.postBlock(appId, sequence, Uint8Array.of(sequence), "5a".repeat(32));

  await page.waitForFunction(
    (all) => all.every(({ source }) => source.readyState !== EventSource.CONNECTING),
    followers,
  );
  const isOpen = await followers.evaluate((all) =>
    all.map(({ source }) => source.readyState === EventSource.OPEN),
  );
  assert.deepEqual(isOpen, [true, true]);
  await localNetwork.runLocalnet("start");
  await postBlock(0);
  await waitForSequence(0);

  await gateway.stop("SIGKILL");
  await postBlock(1);
  await localNetwork.startGateway(Number(new URL(gateway.url).port));
  await postBlock(2);
  await waitForSequence(2);
  const sequences = await followers.evaluate((all) => all.map((own) => own.sequences));
  assert.deepEqual(sequences, Array(2).fill([0, 1, 2]));
});
