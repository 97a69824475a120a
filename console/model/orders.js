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

export function write(line, subject, points) {
  return order(line, subject, "/v1/write", { points }, (answer) =>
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

async function order(line, subject, path, body, judge) {
  const key = `${line.name}/${subject}`;
  const receipt = { state: "sending" };
  receipts.set(key, receipt);
  announce();
  Object.assign(receipt, await deliver(line, path, body, judge), { at: Date.now() });
  announce();
}

async function deliver(line, path, body, judge) {
  const copy = line.source;
  if (!copy) return { state: "refused", detail: "No copy can take it, so it was not sent." };
  try {
    return judge(await call(line.roots[copy], path, { body, patience: PATIENCE_MS }));
  } catch (error) {
    if (error.status < 500) return { state: "refused", detail: error.message };
    const detail = error.status ? error.message : `copy ${copy} did not answer; it may or may not take effect`;
    return { state: "unknown", detail };
  }
}
