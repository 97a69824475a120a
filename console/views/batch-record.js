// The record of one batch, newest line first.

import { h, saveFile } from "../dom.js";
import { number as digits, timeOfDay } from "../format.js";
import { panel, table } from "./widgets.js";

/**
 * @typedef {{ unix_ms: number | null, kind: string, step: string | null, name: string | null, value: number | null,
 *   text: string | null, by: string | null }} Row
 * @typedef {{ line_name: string, unit: string, is_whole: boolean, batch: { number: number }, lines: Row[] }} BatchRecord
 */

/** @param {BatchRecord | undefined} record @param {number} latest @param {{ number?: number }} chosen */
export function recordPanel(record, latest, chosen) {
  const number = chosen.number ?? latest;
  const its = record?.batch.number === number ? record : undefined;
  /** @type {(label: string, to: number) => object} */
  const turn = (label, to) => {
    const onclick = () => (chosen.number = to === latest ? undefined : to);
    return h("button", { disabled: to < 1 || to > latest, onclick }, label);
  };
  const tools = [
    its?.is_whole === false && h("span.flag", "lines are missing"),
    h(".actions", turn("Earlier", number - 1), turn("Later", number + 1)),
    h("button", { disabled: !its, onclick: () => its && save(its) }, "Export"),
  ];
  const rows = its?.lines.toReversed().map(row) ?? [];
  return panel(`Record of batch ${number}`, tools, h(".scroll", table(["Time", "Step", "What", "By"], rows, "No copy has given it.")));
}

/** @param {Row} row */
function row({ unix_ms, kind, step, name, value, text, by }) {
  const what = [kind, name, value === null ? null : digits(value), text].filter(Boolean).join(" ");
  return h("tr", h("td", unix_ms && timeOfDay(unix_ms)), h("td", step), h("td.text", what), h("td", by));
}

/** @param {BatchRecord} record */
function save(record) {
  saveFile(`${record.line_name}-${record.unit}-${record.batch.number}.json`, JSON.stringify(record, null, 2), "application/json");
}
