// Renders v1/status. Labels and validators' strings enter the page only as text nodes.

import { patchChildren } from "./patch.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15000;
/** A snapshot lasts 2 s, and the next takes at most 1 s and a poll. */
const MAX_SNAPSHOT_AGE_MS = 4500;
const AGE_CHECK_INTERVAL_MS = 250;
const MAX_APP_ROWS = 500;
const NO_VALUE = "–";
const STATE_NAMES = {
  ready: "Ready",
  repairing: "Repairing",
  catching_up: "Catching up",
  refusing: "Refusing writes",
  unreachable: "Unreachable",
};

let status;
/** When the figures of `status` were taken, by the monotonic clock: the browser's time may be wrong. */
let measuredAtMs = performance.now();
let requestError;
let selectedIndex;

const findElement = (selector) => document.querySelector(selector);
const isHealthy = (validator) => getState(validator) === "ready" && !hasProblem(validator);
const hasProblem = ({ problem, warning }) => (problem ?? warning) !== null;
/** A recovery counts its missing fragments only once its peers have listed them. */
const isBacklogUnknown = ({ recovery, repair_backlog }) => recovery !== null && repair_backlog === 0;
const sortNumbers = (values) => values.filter((value) => value !== null).sort((a, b) => a - b);
const sumField = (items, field) => items.reduce((sum, item) => sum + item[field], 0);

function getState({ state, accepts_writes }) {
  if (state === null) return "unreachable";
  return state === "catching_up" || accepts_writes ? state : "refusing";
}

function formatNumber(value, unit = "") {
  if (value === null || value === undefined) return NO_VALUE;
  return value.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 }) + unit;
}

function formatBytes(count, suffix = "") {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(count, 1)) / 10), units.length - 1);
  return formatNumber(count / 1024 ** exponent, ` ${units[exponent]}${suffix}`);
}

function formatAge(milliseconds) {
  const seconds = Math.max(milliseconds, 0) / 1000;
  if (seconds < 120) return formatNumber(seconds, " s");
  return seconds < 7200 ? formatNumber(seconds / 60, " min") : formatNumber(seconds / 3600, " h");
}

function createElement(tag, className, content, title = "") {
  const element = Object.assign(document.createElement(tag), { className, title });
  element.append(...[content].flat());
  return element;
}

const createBadge = (state, text) => createElement("span", `badge ${state}`, text);
const createNumberCell = (text) => createElement("td", "number", text);
const createForeignCell = (text) => createElement("td", "foreign", text, text);
const createHexCell = (hex) =>
  createElement("td", "code", hex ? createElement("span", "id", hex, hex) : NO_VALUE);
const renderText = (selector, text) => patchChildren(findElement(selector), [new Text(text)]);

function setKey(element, key) {
  element.dataset.key = key;
  return element;
}

function renderTile(id, value, detail) {
  renderText(`#${id} strong`, value);
  renderText(`#${id} p`, detail);
}

/** The number of validators that can fail before writes halt. */
const computeMargin = ({ validators, quorum }) =>
  validators.filter((validator) => validator.accepts_writes).length - quorum;

/** Returns the class and the text of the verdict. */
function getVerdict(ageMs) {
  if (requestError) return ["unreachable", `Gateway unreachable: ${requestError.message}`];
  if (ageMs > MAX_SNAPSHOT_AGE_MS) return ["unreachable", "The gateway sends no new figures"];
  if (!status) return ["", "Loading"];
  const margin = computeMargin(status);
  const degradedCount = status.validators.filter((validator) => !isHealthy(validator)).length;
  if (margin < 0) return ["unreachable", "No quorum: writes are halted"];
  if (margin === 0) return ["at-risk", "One more failure halts writes"];
  if (degradedCount > 0) return ["catching_up", `Quorum held, ${degradedCount} degraded`];
  if (status.failed_write_count > 0) return ["catching_up", "All validators ready, but writes failed"];
  return ["ready", "All validators ready"];
}

function renderHeader() {
  const ageMs = performance.now() - measuredAtMs;
  const [className, text] = getVerdict(ageMs);
  findElement("#verdict").className = `badge ${className}`;
  renderText("#verdict", text);
  const isStale = Boolean(requestError) || ageMs > MAX_SNAPSHOT_AGE_MS;
  document.body.classList.toggle("stale", isStale);
  if (!status) return;
  const time = new Date(status.timestamp_ms).toLocaleTimeString("en-GB", { timeStyle: "long" });
  renderText("#time", `as of ${time}${isStale ? `, ${formatAge(ageMs)} old` : ""}`);
  renderText("#network .id", status.network_id);
  renderText("#epoch", `epoch ${status.epoch}`);
  renderText("#version", `v${status.version}`);
}

function renderLatencyTile(id, latency) {
  const detail = latency
    ? `p99 ${formatNumber(latency.p99_ms, " ms")} at this gateway`
    : `No recent ${id} at this gateway`;
  renderTile(id, formatNumber(latency?.p50_ms, " ms"), detail);
}

function renderRepairTile(validators) {
  const reachable = validators.filter((validator) => validator.state !== null);
  if (reachable.length === 0) return renderTile("repair", NO_VALUE, "No validator is reachable");
  const scope = reachable.length < validators.length ? ` on ${reachable.length} reachable` : "";
  const rate = formatBytes(sumField(reachable, "repaired_bytes_per_second"), "/s");
  const backlog = sumField(reachable, "repair_backlog");
  const unknownCount = reachable.filter(isBacklogUnknown).length;
  if (unknownCount === 0) {
    return renderTile("repair", formatNumber(backlog), `fragments${scope}; restoring ${rate}`);
  }
  renderTile(
    "repair",
    backlog === 0 ? "Unknown" : `≥ ${formatNumber(backlog)}`,
    `fragments${scope}, not yet counted on ${unknownCount}; restoring ${rate}`,
  );
}

function renderSummary({ validators, quorum, write_latency, read_latency, failed_write_count }) {
  const margin = computeMargin({ validators, quorum });
  const marginText = margin < 0 ? `${-margin} missing` : `${margin} more may fail`;
  renderTile("voting", `${quorum + margin} / ${validators.length}`, `Quorum ${quorum}; ${marginText}`);
  renderTile("failures", formatNumber(failed_write_count), "Last 30 s at this gateway");
  findElement("#failures").classList.toggle("unreachable", failed_write_count > 0);

  // The median, because any validator may lie about its own rate.
  const voteRates = sortNumbers(validators.map((validator) => validator.votes_per_second));
  const roundTrips = sortNumbers(validators.map((validator) => validator.round_trip_ms));
  renderTile(
    "votes",
    formatNumber(voteRates[voteRates.length >> 1], " /s"),
    `Quorum round trip ${formatNumber(roundTrips[quorum - 1], " ms")}`,
  );
  renderLatencyTile("writes", write_latency);
  renderLatencyTile("reads", read_latency);
  renderRepairTile(validators);
}

function createValidatorButton(validator) {
  const state = getState(validator);
  const className = validator.state && hasProblem(validator) ? `${state} has-problem` : state;
  const title = `Validator ${validator.index}: ${STATE_NAMES[state]}`;
  const button = createElement("button", className, String(validator.index), title);
  button.ariaPressed = String(validator.index === selectedIndex);
  return setKey(button, validator.index);
}

function createDetailsCell({ problem, warning, recovery }) {
  const texts = [problem, warning, recovery?.reason].filter(Boolean);
  const lines = texts.map((text) => createElement("div", "", text));
  if (recovery?.total_count > 0) {
    const { completed_count: value, total_count: max } = recovery;
    lines.push(Object.assign(document.createElement("progress"), { max, value }));
  }
  return createElement("td", "details", lines);
}

function createValidatorRow(validator) {
  const state = getState(validator);
  const rate = validator.repaired_bytes_per_second;
  const backlog = isBacklogUnknown(validator) ? "Unknown" : formatNumber(validator.repair_backlog);
  const row = createElement("tr", "", [
    createNumberCell(String(validator.index)),
    createElement("td", "", createBadge(state, STATE_NAMES[state])),
    createDetailsCell(validator),
    createElement("td", "code", validator.address),
    createForeignCell(validator.version ?? NO_VALUE),
    createNumberCell(formatNumber(validator.round_trip_ms, " ms")),
    createNumberCell(validator.state ? formatBytes(validator.stored_bytes) : NO_VALUE),
    createNumberCell(validator.state ? backlog : NO_VALUE),
    createNumberCell(rate === null ? NO_VALUE : formatBytes(rate, "/s")),
  ]);
  return setKey(row, validator.index);
}

function compareUrgency(a, b) {
  return (
    (a.index === selectedIndex) - (b.index === selectedIndex) ||
    b.accepts_writes - a.accepts_writes ||
    hasProblem(a) - hasProblem(b)
  );
}

function renderValidators({ validators }) {
  const badges = Object.entries(STATE_NAMES).map(([state, name]) => {
    const count = validators.filter((validator) => getState(validator) === state).length;
    return createBadge(state, `${count} ${name.toLowerCase()}`);
  });
  patchChildren(findElement("#legend"), badges);
  patchChildren(findElement("#validators"), validators.map(createValidatorButton));

  const listed = validators
    .filter((validator) => validator.index === selectedIndex || !isHealthy(validator))
    .sort((a, b) => compareUrgency(b, a));
  findElement("#validator-details").hidden = listed.length === 0;
  patchChildren(findElement("#validator-details tbody"), listed.map(createValidatorRow));
}

function createAmendmentRow({ amendment_hash, attempt_ms, approved_by, locked_by }) {
  const row = createElement("tr", "", [
    createHexCell(amendment_hash),
    createNumberCell(`${approved_by.length} of ${status.quorum}`),
    createElement("td", "details", approved_by.join(", ") || NO_VALUE),
    createNumberCell(String(locked_by.length)),
    createNumberCell(formatAge(status.timestamp_ms - attempt_ms)),
  ]);
  return setKey(row, `${amendment_hash}-${attempt_ms}`);
}

function renderAmendments({ pending_amendments }) {
  findElement("#amendments").hidden = pending_amendments.length === 0;
  patchChildren(findElement("#amendments tbody"), pending_amendments.map(createAmendmentRow));
}

function createAppRow({ label, app_id, head, is_held, has_equivocated, is_revoked }) {
  const name = createElement("div", "app-name", [
    createElement("span", "foreign", label ?? NO_VALUE, label ?? ""),
    has_equivocated ? createBadge("unreachable", "Equivocated") : "",
    is_revoked ? createBadge("unreachable", "Revoked") : "",
  ]);
  const row = createElement("tr", "", [
    createElement("td", "", name),
    createNumberCell(formatNumber(head?.sequence)),
    createNumberCell(head ? formatAge(status.timestamp_ms - head.timestamp_ms) : NO_VALUE),
    createHexCell(app_id),
    createHexCell(head?.state_root),
    createNumberCell(formatNumber(head?.signer_count)),
    createElement("td", "", is_held ? createBadge("", "Key held here") : ""),
  ]);
  return setKey(row, app_id);
}

function renderApps({ apps: currentApps, last_known_apps, apps_problem }) {
  const apps = apps_problem === null ? currentApps : last_known_apps;
  const filter = findElement("#app-filter").value.trim().toLowerCase();
  const { compare } = new Intl.Collator("en", { numeric: true });
  const matches = apps
    .filter((app) => `${app.label ?? ""} 0x${app.app_id}`.toLowerCase().includes(filter))
    .sort((a, b) => b.has_equivocated - a.has_equivocated || compare(a.label, b.label));
  const listed = matches.slice(0, MAX_APP_ROWS);
  const omittedCount = matches.length - listed.length;
  findElement("#omitted-apps").hidden = omittedCount === 0;
  renderText("#omitted-apps", `${formatNumber(omittedCount)} more not shown: use the filter`);
  const count = listed.length < apps.length ? `${listed.length} of ${apps.length}` : apps.length;
  const heads = apps_problem === null ? "verified heads" : `last known heads: ${apps_problem}`;
  renderText("#app-summary", `${count}, with ${heads}`);
  patchChildren(findElement("#apps tbody"), listed.map(createAppRow));
}

async function refreshStatus() {
  try {
    const response = await fetch("v1/status", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(`status ${response.status}`);
    const snapshot = await response.json();
    if (snapshot.timestamp_ms !== status?.timestamp_ms) measuredAtMs = performance.now() - snapshot.age_ms;
    [status, requestError] = [snapshot, undefined];
    renderSummary(status);
    renderAmendments(status);
    renderValidators(status);
    renderApps(status);
  } catch (error) {
    requestError = error;
  }
  renderHeader();
}

async function pollStatus() {
  if (!document.hidden) await refreshStatus();
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

findElement("#app-filter").addEventListener("input", () => status && renderApps(status));
findElement("#validators").addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLButtonElement)) return;
  const index = Number(target.dataset.key);
  selectedIndex = selectedIndex === index ? undefined : index;
  renderValidators(status);
});
setInterval(renderHeader, AGE_CHECK_INTERVAL_MS);
await pollStatus();
