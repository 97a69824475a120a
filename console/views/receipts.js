// What became of the operator's orders. It lies outside the part of the page that scrolls, so it is always in view.

import { h } from "../dom.js";
import { sentence } from "../format.js";
import { dismiss, shownReceipts } from "../model/orders.js";

/** @type {Record<string, string>} */
const VERDICTS = {
  sending: "Sending…",
  saved: "✓ Saved",
  done: "✓ Done",
  unsaved: "Not saved",
  refused: "Refused",
  overtaken: "Changed meanwhile",
  unstarted: "Not started",
  undone: "Not in effect",
  unknown: "Outcome unknown",
};

/** @type {() => object} */
export const receipts = () => h(".receipts", { role: "status" }, shownReceipts().map(row));

/** @type {(receipt: { key: string, line: string, what: string, state: string, detail?: string }) => object} */
function row({ key, line, what, state, detail }) {
  return h(
    ".receipt",
    { key, class: state },
    h("b", VERDICTS[state]),
    h("span", ` ${what} on ${line}. `, detail && sentence(detail).replace(/\.?$/, ".")),
    h("button", { onclick: () => dismiss(key), "aria-label": "Dismiss" }, "×"),
  );
}
