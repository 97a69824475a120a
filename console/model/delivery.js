// Takes a change to a line. A write whose outcome is open is repeated under its key, and so is made once at most.

import { Refusal, call, change, probe } from "./api.js";
import { sleep } from "./tasks.js";

/** @typedef {import("./line.js").Line} Line */

/** Longer than a copy waits for a handover, and for a majority. */
const [PATIENCE_MS, WRITES_PATIENCE_MS] = [5000, 3000];
/** No repeat is begun later, since the operator may have changed their mind by then. */
const REPEAT_FOR_MS = 4000;
const PAUSE_MS = 200;
/** A copy that has not answered a write is probed, and is silent unless it answers that. A browser has pauses of its own. */
const [PROBE_AFTER_MS, SILENT_AFTER_MS] = [100, 400];
const WRITE = "/v1/write";
const OTHER_UNIT = /would take .* and not as/;
/** Every request under one key gets the same of these refusals. */
const VERDICTS = [409, 412, 422];

/** A change that no copy is known to have taken. */
export class Failure extends Error {
  /** @param {"refused" | "overtaken" | "unsaved" | "unknown"} state @param {string} detail @param {number} status */
  constructor(state, detail, status = 0) {
    super(detail);
    this.state = state;
    this.status = status;
  }
}

/**
 * Gives the answer to a write, with the `copy` that gave it.
 * @type {(line: Line, body: object, isWanted: () => boolean, path?: string) => Promise<object>}
 */
export async function deliver(line, body, isWanted, path = WRITE) {
  const [key, until] = [crypto.randomUUID(), performance.now() + REPEAT_FOR_MS];
  let [copy, doubt] = [line.source, /** @type {Failure | undefined} */ (undefined)];
  while (isWanted()) {
    const wasSurvivor = isSurvivor(line, copy);
    try {
      const ask = async (/** @type {string | null} */ copy) => ({ copy, ...(await deliverOnce(line, copy, path, body, key)) });
      const mayRepeat = () => path === WRITE && !wasSurvivor && isWanted() && performance.now() < until;
      return await askPastSilence(line, copy, ask, mayRepeat);
    } catch (error) {
      if (!(error instanceof Failure) || VERDICTS.includes(error.status) || error.state === "unsaved") throw error;
      if (!doubt && error.state !== "unknown") throw error;
      doubt ??= error;
    }
    await sleep(PAUSE_MS);
    copy = nextAfter(line, copy);
    // A survivor does not know a majority's keys, nor a majority a survivor's.
    if (wasSurvivor || isSurvivor(line, copy) || performance.now() > until) break;
  }
  throw doubt ?? new Failure("refused", "It was not sent.");
}

/**
 * Asks `copy`, and another too if that falls silent. A failure waits for both, since either may still take effect.
 * @type {(line: Line, copy: string | null, ask: (copy: string | null) => Promise<object>, mayRepeat: () => boolean) => Promise<object>}
 */
async function askPastSilence(line, copy, ask, mayRepeat) {
  let hasEnded = false;
  const first = ask(copy);
  const ended = first.catch(() => {}).then(() => void (hasEnded = true));
  const other = await Promise.race([ended, relief(line, copy, () => !hasEnded && mayRepeat())]);
  if (!other || hasEnded) return first;
  return Promise.any([first, ask(other)]).catch((/** @type {AggregateError} */ { errors }) => {
    const settled = errors.find((it) => VERDICTS.includes(it.status) || it.state === "unsaved");
    throw settled ?? errors.find((it) => it.state === "unknown") ?? errors[0];
  });
}

/**
 * A copy that serves while `copy` is silent. One that is merely slow to save answers a probe, and needs no relief.
 * @type {(line: Line, copy: string | null, isNeeded: () => boolean) => Promise<string | null>}
 */
async function relief(line, copy, isNeeded) {
  for (await sleep(PROBE_AFTER_MS); copy && isNeeded(); await sleep(PROBE_AFTER_MS)) {
    let isHeard = false;
    const probed = probe(line.roots[copy]).then((answered) => (isHeard = answered));
    await sleep(SILENT_AFTER_MS);
    if (isHeard || !isNeeded()) continue;
    const serves = async (/** @type {string} */ it) => ((await call(line.roots[it], "/v1/status")).state === "serving" ? it : Promise.reject());
    const other = await Promise.any(line.copies.filter((it) => it !== copy).map(serves)).catch(() => null);
    if (other && !isHeard && isNeeded()) return other;
    await probed;
  }
  return null;
}

/** @type {(line: Line, copy: string | null, path: string, body: object, key?: string) => Promise<object>} */
export async function deliverOnce(line, copy, path, body, key) {
  if (!copy) throw new Failure("refused", "No copy can take it, so it was not sent.");
  try {
    return await change(line.roots[copy], path, { body, key, patience: key ? WRITES_PATIENCE_MS : PATIENCE_MS });
  } catch (error) {
    if (!(error instanceof Refusal)) throw new Failure("unknown", `copy ${copy} did not answer; it may or may not take effect`);
    if (error.effect === "stops") throw new Failure("unsaved", error.message);
    const state = error.status < 500 || error.effect === "none" ? "refused" : "unknown";
    throw new Failure(error.status === 412 && !OTHER_UNIT.test(error.message) ? "overtaken" : state, error.message, error.status);
  }
}

/** @type {(line: Line, copy: string | null) => boolean} */
export const isSurvivor = (line, copy) => line.saidBy(copy)?.status.state === "survivor";

/** @type {(line: Line, copy: string | null) => string | null} */
function nextAfter(line, copy) {
  const answering = line.copies.filter((it) => line.saidBy(it) && line.saidBy(it).status.state !== "catching_up");
  return answering[(answering.indexOf(copy ?? "") + 1) % answering.length] ?? null;
}
