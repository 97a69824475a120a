// What the operator asks for, and what became of it.

import { Failure, deliver, deliverOnce } from "./delivery.js";
import { outcomes } from "./outcomes.js";
import { conditions, noteOwn, present, units } from "./sight.js";
import { announce } from "./tasks.js";

/** Good news goes away after this long. Bad news stays until the next order, and doubt until it is dismissed. */
const GOOD_NEWS_MS = 10_000;
const IN_DOUBT = ["sending", "unsaved", "unknown"];

/** The last order on each subject, oldest first. */
const receipts = new Map();

/** Newest first. */
export function shownReceipts() {
  const isOld = ({ state, at }) => ["saved", "done"].includes(state) && Date.now() - at > GOOD_NEWS_MS;
  return [...receipts.values()].filter((receipt) => !receipt.isHidden && !isOld(receipt)).reverse();
}

export function dismiss(key) {
  receipts.delete(key);
  announce();
}

/**
 * `what` names the change in its receipt. With a `sight`, it is made only if its point is still as the operator saw it.
 * The promise says whether a copy took it.
 */
export function write(line, what, points, sight) {
  return order(line, String(Object.keys(points)), what, async (isWanted) => {
    try {
      const taken = await deliver(line, { points, if: await conditions(line, sight), as: await units(points, sight) }, isWanted);
      noteOwn(line, taken);
      return outcomes(line, { points, ...taken });
    } catch (error) {
      if (error.state === "overtaken") error.message = await present(line, sight, error.message);
      throw error;
    }
  });
}

export function handOver(line, to) {
  return order(line, "handover", `Handover to copy ${to}`, async () => {
    const { holder } = await deliverOnce(line, line.source, "/v1/handover", { to });
    return [{ state: "done", detail: `Copy ${holder} drives the line.` }];
  });
}

/** An order names its batch, so it is safe to repeat. */
export function orderBatch(line, unit, number, label, body) {
  return order(line, `batch ${unit}`, `${label}: batch ${number} in ${unit}`, async (isWanted) => {
    const { is_taken } = await deliver(line, body, isWanted, `/v1/batches/${encodeURIComponent(unit)}/${number}`);
    if (is_taken) return [{ state: "done", detail: "It is in the batch's record." }];
    return [{ state: "unknown", detail: "The line has the order, but the record does not show it taken." }];
  });
}

/** A change that is sent once, and is done when it is answered. */
export function ask(line, subject, what, path, body) {
  return order(line, subject, what, async () => {
    await deliverOnce(line, line.source, path, body);
    return [{ state: "saved" }];
  });
}

/** For a change that is not sent at all. */
export function refuse(line, point, what, why) {
  tell(open(line, point, what), { state: "refused", detail: `${why}. Nothing was changed.` });
}

/** `send` gives all the news of the order. It is wanted until the operator gives another on the same subject. */
async function order(line, subject, what, send) {
  const last = receipts.get(`${line.name} ${subject}`);
  if (last?.isUnanswered && last.what === what) return false;
  const receipt = open(line, subject, what);
  try {
    receipt.isUnanswered = true;
    report(receipt, await send(() => receipts.get(receipt.key) === receipt));
    return true;
  } catch (error) {
    if (!(error instanceof Failure)) throw error;
    tell(receipt, { state: error.state, detail: error.message });
  } finally {
    receipt.isUnanswered = false;
  }
}

/** An earlier order's verdict must not pass for this one's. It comes back if it changes. */
function open(line, subject, what) {
  const key = `${line.name} ${subject}`;
  receipts.forEach((earlier) => (earlier.isHidden ||= !IN_DOUBT.includes(earlier.state)));
  receipts.delete(key);
  receipts.set(key, { key, line: line.name, what, state: "sending" });
  announce();
  return receipts.get(key);
}

async function report(receipt, allNews) {
  for await (const news of allNews) {
    if (receipts.get(receipt.key) !== receipt) return;
    tell(receipt, news);
  }
}

function tell(receipt, news) {
  if (news.state !== receipt.state) Object.assign(receipt, { at: Date.now(), isHidden: false });
  Object.assign(receipt, news);
  announce();
}
