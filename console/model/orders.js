// What the operator asks for, and what became of it. An order goes once, to a copy that has just
// answered. It is never repeated, because the operator may have changed their mind by then.

import { call } from "./api.js";
import { outcomes } from "./outcomes.js";
import { announce } from "./tasks.js";

/** Longer than a copy waits for a majority, or for a handover. */
const PATIENCE_MS = 5000;
/** Good news goes away after this long. Bad news stays until the next order, and doubt until it is dismissed. */
const GOOD_NEWS_MS = 10_000;
const IN_DOUBT = ["sending", "unsaved", "unknown"];
/** How a copy says that a 503 has left everything as it was. */
const UNCHANGED = /nothing (was|has) changed|catching up/;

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

/** `what` names the change in its receipt. The promise says whether a copy took it. */
export function write(line, what, points) {
  const follow = (copy, answer) => outcomes(line, { copy, points, ...answer });
  return order(line, String(Object.keys(points)), what, { path: "/v1/write", body: { points } }, follow);
}

export function handOver(line, to) {
  const follow = (_, status) => [{ state: "done", detail: `Copy ${status.holder} drives the line.` }];
  return order(line, "handover", `Handover to copy ${to}`, { path: "/v1/handover", body: { to } }, follow);
}

/** For a change that is not sent at all. */
export function refuse(line, point, what, why) {
  tell(open(line, point, what), { state: "refused", detail: `${why}. Nothing was changed.` });
}

async function order(line, subject, what, { path, body }, follow) {
  const last = receipts.get(`${line.name} ${subject}`);
  if (last?.isUnanswered && last.what === what) return false;
  const [receipt, copy] = [open(line, subject, what), line.source];
  if (!copy) return tell(receipt, { state: "refused", detail: "No copy can take it, so it was not sent." });
  try {
    receipt.isUnanswered = true;
    report(receipt, follow(copy, await call(line.roots[copy], path, { body, patience: PATIENCE_MS })));
    return true;
  } catch (error) {
    const isRefused = error.status < 500 || (error.status && UNCHANGED.test(error.message));
    const detail = error.status ? error.message : `copy ${copy} did not answer; it may or may not take effect`;
    tell(receipt, { state: isRefused ? "refused" : "unknown", detail });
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
