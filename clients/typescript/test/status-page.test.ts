/** The gateway's status page, in Chromium. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, afterEach, test } from "node:test";
import type { BrowserContextOptions, Locator, Page } from "playwright-core";
import { GatewayClient } from "../src/index.js";
import { LocalNetwork } from "../src/testing.js";
import { launchBrowser } from "./browser.js";

const MARKUP = `<img src=x onerror="document.title='injected'"><b>bold</b>`;

const browser = await launchBrowser();
const localNetwork = await LocalNetwork.start(4, 1);
after(() => Promise.all([browser.close(), localNetwork.stop()]));
const gateway = await localNetwork.startGateway();
const client = new GatewayClient({ url: gateway.url, network: await localNetwork.readNetwork() });
const [appId = ""] = gateway.appIds;
await client.postBlock(appId, 0, new TextEncoder().encode(MARKUP), "5a".repeat(32));

interface Snapshot {
  timestamp_ms: number;
  apps: object[];
  validators: object[];
}

async function openPage(options: BrowserContextOptions = {}): Promise<Page> {
  const page = await browser.newPage(options);
  page.setDefaultTimeout(90_000);
  return page;
}

/** Opens the page with snapshots that `edit` has changed. */
async function openEditedPage(
  edit: (snapshot: Snapshot) => void,
  options: BrowserContextOptions = {},
): Promise<Page> {
  const page = await openPage(options);
  await page.route("**/v1/status", async (route) => {
    const json = (await (await route.fetch()).json()) as Snapshot;
    edit(json);
    await route.fulfill({ json });
  });
  await page.goto(gateway.url);
  return page;
}

async function waitForRedraw(page: Page): Promise<void> {
  const text = (await page.locator("#time").textContent()) ?? "";
  await page.locator("#time", { hasNotText: text }).waitFor();
}

/** Asserts that the element shows whole, without scrolling its table. */
async function assertUnclipped(locator: Locator): Promise<void> {
  const clippedSize = await locator.evaluate((element) => {
    const box = element.getBoundingClientRect();
    const frame = element.closest(".table-frame")?.getBoundingClientRect() ?? new DOMRect();
    return Math.max(box.right - frame.right, box.bottom - frame.bottom);
  });
  assert.ok(clippedSize <= 0, `the table's frame clips ${clippedSize} px of ${String(locator)}`);
}

afterEach(async () => {
  for (const page of browser.contexts().flatMap((context) => context.pages())) {
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.close();
  }
});

test("shows validators, heads and latency, from its own files only", async () => {
  const page = await openPage();
  const problems: string[] = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => problems.push(message.text()));
  page.on("request", (request) => {
    if (!request.url().startsWith(gateway.url)) problems.push(request.url());
  });
  await page.goto(gateway.url);
  await page.getByText("All validators ready").waitFor();
  assert.equal(await page.locator("#validators button.ready").count(), 4);
  await page.locator("#apps tr", { hasText: "app-0" }).getByText("5a5a5a5a").waitFor();
  await client.postBlob(appId, new Uint8Array(1));
  await page.locator("#writes strong", { hasText: / ms$/ }).waitFor();

  await page.getByRole("button", { name: "2" }).click();
  assert.equal(await page.locator("#validator-details td").first().textContent(), "2");
  assert.match(await page.locator("#validator-details tbody").innerText(), /\t\d+\.\d+\.\d+\t/);
  assert.match(await page.locator("#version").innerText(), /^v\d+\.\d+\.\d+/);
  assert.match(await page.locator("#time").innerText(), /^as of \d\d:\d\d:\d\d/);
  await page.getByLabel("Filter apps").fill("no such label");
  assert.equal(await page.locator("#apps tbody tr").count(), 0);
  assert.deepEqual(problems, []);
});

test("shows an hour before 10 with two digits, in any locale", async () => {
  const page = await openEditedPage(
    (snapshot) => {
      snapshot.timestamp_ms = Date.UTC(2027, 0, 1, 5, 20, 11);
    },
    { locale: "de-DE", timezoneId: "UTC" },
  );
  const time = page.locator("#time", { hasText: "as of" });
  assert.match(await time.innerText(), /^as of 05:20:11 UTC/);
});

test("shows markup in labels and validators' problems as text", async () => {
  const page = await openEditedPage(({ apps, validators }) => {
    for (const app of apps) Object.assign(app, { label: MARKUP });
    for (const validator of validators) Object.assign(validator, { problem: MARKUP });
  });
  await page.locator("#apps").getByText(MARKUP).waitFor();
  assert.equal(await page.locator("#validator-details").getByText(MARKUP).count(), 4);
  assert.equal(await page.locator("img, b").count(), 0);
});

test("fits label, head and a problem's whole text on a phone", async () => {
  const problem = `cannot write /${"directory/".repeat(40)}segment.log: end of the problem`;
  const page = await openEditedPage(
    ({ apps, validators }) => {
      Object.assign(apps[0] ?? {}, { label: "W".repeat(64) });
      Object.assign(validators[0] ?? {}, { problem, state: "unreachable" });
    },
    { viewport: { width: 360, height: 740 } },
  );
  const details = page.getByText(problem);
  const cells = page.locator("#apps td");
  assert.equal(await cells.nth(1).textContent(), "0");
  for (const locator of [details, cells.nth(0), cells.nth(1)]) {
    const box = await locator.boundingBox();
    assert.ok(box && box.x >= 0 && box.x + box.width <= 360, JSON.stringify(box));
  }
  await assertUnclipped(details);
  for (const locator of [details, page.locator("html")]) {
    assert.ok(await locator.evaluate((element) => element.scrollWidth <= element.clientWidth));
  }
});

test("fits an app's marks and an amendment's approvers on a phone", async () => {
  const approvers = Array.from({ length: 66 }, (_, index) => index);
  const page = await openEditedPage(
    (snapshot) => {
      const marks = { label: "W".repeat(64), is_revoked: true, has_equivocated: true };
      Object.assign(snapshot.apps[0] ?? {}, marks);
      const amendment = {
        amendment_hash: "ab".repeat(32),
        attempt_ms: snapshot.timestamp_ms,
        approved_by: approvers,
        locked_by: [],
      };
      Object.assign(snapshot, { pending_amendments: [amendment] });
    },
    { viewport: { width: 390, height: 844 } },
  );
  for (const text of ["Revoked", "Equivocated", approvers.join(", ")]) {
    await assertUnclipped(page.getByText(text));
  }
});

test("hides no row of a list without saying so", async () => {
  const page = await openEditedPage((snapshot) => {
    snapshot.apps = Array.from({ length: 520 }, (_, index) => ({
      ...snapshot.apps[0],
      app_id: index.toString(16).padStart(64, "0"),
      label: `app-${index}`,
    }));
  });
  await assertUnclipped(page.getByText("app-499"));
  assert.ok(await page.getByText("20 more not shown").isVisible());
  await page.getByLabel("Filter apps").fill("app-51");
  await page.getByText("app-519").waitFor();
  assert.ok(await page.locator("#omitted-apps").isHidden());
});

test("keeps a selection across redraws, and copies whole ids", async () => {
  const page = await openPage({ permissions: ["clipboard-read"] });
  await page.goto(gateway.url);
  const copySelection = async () => {
    await page.keyboard.press("ControlOrMeta+C");
    return (await page.evaluate(() => navigator.clipboard.readText())).trim();
  };
  await page.locator("#apps").getByText(appId).click();
  await client.postBlock(appId, 1, new Uint8Array(1), "6b".repeat(32));
  const stateRoot = page.getByText("6b".repeat(32));
  await stateRoot.waitFor();
  assert.equal(await copySelection(), appId);

  await stateRoot.click();
  await client.postBlock(appId, 2, new Uint8Array(1), "7c".repeat(32));
  const label = page.locator("#apps tr.paused td").first();
  const marker = await label.evaluate((cell) => getComputedStyle(cell, "::after").content);
  assert.equal(marker, '"Paused while selected"');
  assert.equal(await copySelection(), "6b".repeat(32));

  await page.locator("#network .id").click();
  await page.getByText("7c".repeat(32)).waitFor();
  await waitForRedraw(page);
  assert.match(await copySelection(), /^[0-9a-f]{64}$/);
});

test("receives a click that spans a redraw", async () => {
  const page = await openPage();
  await page.goto(gateway.url);
  await page.getByRole("button", { name: "1" }).hover();
  await page.mouse.down();
  await waitForRedraw(page);
  await page.mouse.up();
  assert.equal(await page.locator("#validator-details td").first().textContent(), "1");
});

test("warns within 5 s of the last new snapshot", async () => {
  for (const isHung of [true, false]) {
    const json: unknown = await (await fetch(`${gateway.url}/v1/status`)).json();
    const page = await openPage();
    await page.clock.install({ time: 0 });
    await page.clock.pauseAt(60_000);
    let requestCount = 0;
    await page.route("**/v1/status", async (route) => {
      if (requestCount++ === 0 || !isHung) await route.fulfill({ json });
    });
    await page.goto(gateway.url);
    await page.getByText("All validators ready").waitFor();
    await page.clock.runFor(4000);
    assert.equal(await page.locator("body.stale").count(), 0);
    await page.clock.runFor(1000);
    assert.equal(await page.locator("#verdict").textContent(), "The gateway sends no new figures");
    assert.match(await page.locator("#time").innerText(), / s old$/);
  }
});

test("warns about a new snapshot whose figures are old", async () => {
  const page = await openEditedPage((snapshot) => Object.assign(snapshot, { age_ms: 5000 }));
  await page.locator("#time", { hasText: "as of" }).waitFor();
  assert.equal(await page.locator("#verdict").textContent(), "The gateway sends no new figures");
});

test("shows no repair backlog while no validator is reachable", async () => {
  const page = await openEditedPage(({ validators }) => {
    for (const validator of validators) Object.assign(validator, { state: null });
  });
  await page.locator("#time", { hasText: "as of" }).waitFor();
  assert.equal(await page.locator("#repair strong").textContent(), "–");
  assert.equal(await page.locator("#repair p").textContent(), "No validator is reachable");
});

test("shows a slow disk as a warning that leaves the quorum whole", async () => {
  const page = await openEditedPage(({ validators }) => {
    Object.assign(validators[0] ?? {}, { warning: "the disk is slow" });
  });
  await page.getByText("Quorum held, 1 degraded").waitFor();
  await page.getByText("the disk is slow").waitFor();
  assert.equal(await page.locator("#voting strong").textContent(), "4 / 4");
});

test("counts failed storage against the quorum, as a write does", async (context) => {
  const network = await LocalNetwork.start(4, 1);
  context.after(() => network.stop());
  const { url } = await network.startGateway(0, "--timeout=3s");
  const page = await openPage();
  await page.goto(url);
  const output = execFileSync(
    process.env.CERTDA_BINARY ?? "certda",
    ["localnet", "status", "--json", `--dir=${network.directory}`],
    { encoding: "utf8" },
  );
  for (const { pid } of (JSON.parse(output) as { pid: number }[]).slice(2)) {
    execFileSync("prlimit", [`--pid=${pid}`, "--fsize=0"]);
  }
  await page.getByText("No quorum: writes are halted").waitFor();
  assert.equal(await page.locator("#voting strong").textContent(), "2 / 4");
  assert.equal(await page.locator("#validator-details").getByText("File too large").count(), 2);
  assert.equal(await page.locator("#failures strong").textContent(), "0");
  assert.equal((await fetch(`${url}/put`, { method: "POST", body: "payload" })).status, 503);
  await page.locator("#failures.unreachable strong", { hasText: "1" }).waitFor();
});

test("downloads a blob of HTML instead of rendering it", async () => {
  const page = await openPage();
  await Promise.all([
    page.waitForEvent("download"),
    assert.rejects(page.goto(`${gateway.url}/v1/apps/${appId}/blocks/0`)),
  ]);
});

test("refuses a write that a web page sends", async () => {
  const page = await openPage();
  await page.goto(gateway.url);
  const status = await page.evaluate(
    async () => (await fetch("put", { method: "POST", body: "payload" })).status,
  );
  assert.equal(status, 403);
});

test("marks a revoked app", async () => {
  const page = await openEditedPage((snapshot) => {
    snapshot.apps = snapshot.apps.map((app) => ({ ...app, is_revoked: true }));
  });
  await page.locator("#apps tr", { hasText: "app-0" }).getByText("Revoked").waitFor();
});

test("follows the loss of validators, of the quorum and of the gateway", async () => {
  const page = await openPage();
  await page.goto(gateway.url);
  await localNetwork.runLocalnet("kill", "3");
  await page.locator("#verdict.at-risk", { hasText: "One more failure halts writes" }).waitFor();
  await page.locator("#validators button.unreachable", { hasText: "3" }).waitFor();
  await localNetwork.runLocalnet("kill", "2");
  await page.getByText("No quorum").first().waitFor();
  const waitForLastKnownHead = async () => {
    await page.getByText("1, with last known heads").waitFor();
    await page.locator("#apps tr", { hasText: "app-0" }).getByText("7c7c7c7c").waitFor();
  };
  await waitForLastKnownHead();

  await localNetwork.runLocalnet("wipe", "3");
  await localNetwork.runLocalnet("start", "3");
  const row = page.locator("#validator-details tr", { hasText: "Catching up" });
  await row.getByText(/waiting for its earlier votes to expire: [1-9]\d* of \d+ s/).waitFor();
  assert.ok(Number(await row.locator("progress").getAttribute("value")) > 0);
  await row.getByText("waiting for peers that have their locks: 2 of 3 answered").waitFor();
  assert.equal(await row.locator("td").nth(7).textContent(), "Unknown");
  assert.match(await page.locator("#repair p").innerText(), /not yet counted on 1;/);
  assert.notEqual(await page.locator("#repair strong").textContent(), "0");
  await gateway.stop("SIGKILL");
  await page.getByText("Gateway unreachable").waitFor();

  // A new gateway has never seen a quorum.
  await page.goto((await localNetwork.startGateway()).url);
  await waitForLastKnownHead();
});
