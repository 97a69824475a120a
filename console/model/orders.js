// What the operator asks for, and what became of it. An order goes once, to a copy that has just
// answered. It is never repeated, because the operator may have changed their mind by then.

import { call } from "./api.js";
import { announce } from "./tasks.js";

/** Longer than a copy waits for a majority, or for a handover. */
const PATIENCE_MS = 5000;
/** Good news goes away after this long. Bad news stays until the next order. */
const GOOD_NEWS_MS = 10_000;

const receipts = new Map();

/** `{ state, detail }` of the last order given under this subject, if it is still of interest. */
export function receiptFor(line, subject) {
  const receipt = receipts.get(`${line.name}/${subject}`);
  const isOld = ["saved", "done"].includes(receipt?.state) && Date.now() - receipt.at > GOOD_NEWS_MS;
  return isOld ? undefined : receipt;
}

/** The condition that a point is still as it is now. A copy without a sure majority can keep none. */
export async function unchanged(line, point) {
  const reading = call(line.roots[line.source], "/v1/read", { body: { points: [point] } });
  const { state, points } = await reading.catch(() => ({}));
  return state === "serving" ? { [point]: points[point].version } : undefined;
}

export function write(line, subject, points, condition) {
  return order(line, subject, "/v1/write", { points, if: condition }, (answer) =>
    answer.saved === true
      ? { state: "saved", detail: "A majority of the copies has it on disk." }
      : { state: "unsaved", detail: "It is in effect at the survivor, and is lost if that fails." },
  );
}

export function handOver(line, to) {
  return order(line, "handover", "/v1/handover", { to }, (status) => ({
    state: "done",
    detail: `Copy ${status.holder} drives the line.`,
  }));
}

export function orderBatch(line, unit, number, body) {
  return order(line, unit, `/v1/batches/${encodeURIComponent(unit)}/${number}`, body, ({ is_taken, batch }) =>
    is_taken
      ? { state: "done", detail: `Batch ${batch.number} has taken it.` }
      : { state: "unknown", detail: "It is saved, but the record does not show it taken. Watch the batch's state." },
  );
}

export function force(line, name, value, duration_ms) {
  return order(line, "forces", "/v1/forces", { name, value, duration_ms }, ({ taken }) => ({
    state: "saved",
    detail: taken ? "Control has taken it." : "Control has yet to take it.",
  }));
}

export const release = (line, name) => order(line, "forces", "/v1/forces/release", { name }, () => ({ state: "done" }));

/** It goes to the copy whose alarms are shown, which takes it in any state. */
export function acknowledgeSystemAlarms(line, alarms) {
  const judge = () => ({ state: "done", detail: "Acknowledged for everyone." });
  return order(line, "system alarms", "/v1/acknowledge", { alarms }, judge, line.overview?.status.copy);
}

async function order(line, subject, path, body, judge, copy = line.source) {
  const key = `${line.name}/${subject}`;
  const receipt = { state: "sending" };
  receipts.set(key, receipt);
  announce();
  Object.assign(receipt, await deliver(line, copy, path, body, judge), { at: Date.now() });
  announce();
}

async function deliver(line, copy, path, body, judge) {
  if (!copy) return { state: "refused", detail: "No copy can take it, so it was not sent." };
  try {
    return judge(await call(line.roots[copy], path, { body, patience: PATIENCE_MS }));
  } catch (error) {
    if (error.status === 412) return { state: "refused", detail: "Someone else changed it while you typed. Look again." };
    if (error.status < 500) return { state: "refused", detail: error.message };
    const detail = error.status ? error.message : `copy ${copy} did not answer; it may or may not take effect`;
    return { state: "unknown", detail };
  }
}
