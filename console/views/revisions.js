// Who has applied what to a line.

import { h } from "../dom.js";
import { panel, table } from "./widgets.js";

const SHOWN = 8;

/** @typedef {{ number: number, author: string, unix_ms: number, summary: string }} Applied */

/**
 * A line that has only ever run its file has nothing to show.
 * @param {{ running: number, applied: Applied[] } | undefined} known
 */
export function revisions(known) {
  if (!known?.applied.length) return null;
  const running = h("small", known.running > 1 ? `Revision ${known.running} runs` : "The edited file runs");
  const rows = known.applied.slice(0, SHOWN).map(row);
  return panel("Revisions", running, table(["Number>", "Applied", "By", "Changes"], rows, ""));
}

/** @param {Applied} applied */
function row({ number, author, unix_ms, summary }) {
  const when = new Date(unix_ms).toLocaleString([], { dateStyle: "short", timeStyle: "short" });
  return h("tr", h("td.number", number), h("td", when), h("td", author), h("td.text", summary));
}
