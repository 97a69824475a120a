// A unit's ended batches side by side: their times, amounts and results.

import { h, saveFile } from "../dom.js";
import { number as digits } from "../format.js";
import { text } from "../model/history.js";
import { announce, repeat } from "../model/tasks.js";
import { panel, searchBox, table } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {{ unit: string, number: number, lot: string | null, recipe: string | null, formula: string | null, state: string,
 *   began_ms: number | null, figures: { name: string, value: number }[] }} Row
 * @typedef {{ batches: Row[], next: string | null, incomplete: boolean, missing: { first: number, last: number }[] }} Page
 * @typedef {{ unit?: string, number?: number, lot?: string, count?: number }} Chosen
 */

const LOOK_EVERY_MS = 400;
const STEP = 20;
const COLUMNS = ["unit", "batch", "lot", "recipe", "formula", "state", "began"];

/**
 * The table is fetched again only when the choice changes, or when `ended` gives another number.
 * @param {Line} line @param {AbortSignal} signal @param {Chosen} chosen @param {() => number | undefined} ended
 */
export function comparisonPanel(line, signal, chosen, ended) {
  const wanted = () => JSON.stringify([chosen.unit, chosen.lot, chosen.count, ended()]);
  /** @type {Page & { asked: string, unit: string } | undefined} */
  let shown;
  repeat(signal, LOOK_EVERY_MS, async () => {
    const [asked, { unit, lot, count = STEP }] = [wanted(), chosen];
    if (!unit || (shown?.asked === asked && !shown.incomplete)) return;
    const page = await fetchRows(line, { unit, ...(lot?.trim() && { lot: lot.trim() }) }, count);
    if (page) shown = { ...page, asked, unit };
    announce();
  });

  return () => {
    const ours = shown?.unit === chosen.unit ? shown : undefined;
    const batches = ours?.batches ?? [];
    const names = [...new Set(batches.flatMap(({ figures }) => figures.map(({ name }) => name)))];
    const save = () => saveFile(`${line.name}-${chosen.unit}-batches.csv`, `\uFEFF${asCsv(batches, names)}`, "text/csv");
    const missing = (ours?.missing ?? []).map(({ first, last }) => (first < last ? `${first} to ${last}` : first));
    const tools = [
      missing.length > 0 && h("span.flag", `no sound file of batch ${missing.join(", ")}`),
      ours?.incomplete && h("span.flag", "some may be missing"),
      searchBox("Find a lot", chosen.lot ?? "", (/** @type {string} */ lot) => (chosen.lot = lot)),
      h("button", { disabled: !ours?.next, onclick: () => (chosen.count = (chosen.count ?? STEP) * 5) }, "More"),
      h("button", { disabled: !batches.length, onclick: save }, "Save as CSV"),
    ];
    const rows = batches.map((batch) => {
      const [, number, ...rest] = cells(batch, names, String, digits);
      const open = h("button", { onclick: () => (chosen.number = batch.number), title: "Show its record" }, number);
      return h("tr", h("td", open), rest.map((cell) => h("td", cell)));
    });
    return panel("Ended batches", tools, h(".scroll", table([...COLUMNS.slice(1), ...names], rows, "No such batch has ended.")));
  };
}

/** @param {Line} line @param {Record<string, string>} query @param {number} count @returns {Promise<Page | undefined>} */
async function fetchRows(line, query, count) {
  /** @type {Page} */
  const all = { batches: [], next: null, incomplete: false, missing: [] };
  do {
    const more = { last: String(Math.min(count - all.batches.length, 500)), ...(all.next && { before: all.next }) };
    /** @type {Page | undefined} */
    const page = await line.get(`/v1/ended-batches?${new URLSearchParams({ ...query, ...more })}`, /** @type {object} */ ({ patience: 5000 }));
    if (!page) return undefined;
    all.batches.push(...page.batches);
    Object.assign(all, { next: page.next, missing: page.missing, incomplete: all.incomplete || page.incomplete });
  } while (all.next && all.batches.length < count);
  return all;
}

/** @param {Row} batch @param {string[]} names @param {(text: string) => string} words @param {(value: number) => string} figure */
function cells({ unit, number, lot, recipe, formula, state, began_ms, figures }, names, words, figure) {
  const values = new Map(figures.map(({ name, value }) => [name, figure(value)]));
  const began = began_ms ? new Date(began_ms).toISOString() : "";
  return [words(unit), String(number), ...[lot, recipe, formula, state].map((it) => words(it ?? "")), began, ...names.map((it) => values.get(it) ?? "")];
}

/** @param {Row[]} batches @param {string[]} names */
function asCsv(batches, names) {
  const rows = batches.toReversed().map((batch) => cells(batch, names, text, String));
  return [[...COLUMNS, ...names].map(text), ...rows, ""].join("\r\n");
}
