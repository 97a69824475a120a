// The shift's work on the plant's page: each unit's batch on its line's tile, and one list of every waiting question.

import { h } from "../dom.js";
import { plural, span } from "../format.js";
import { questionsOn, unitsOf } from "../model/questions.js";
import { questionForm } from "./batches.js";
import { Places } from "./places.js";
import { link, panel } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {import("../model/questions.js").Glance} Glance
 * @typedef {import("../model/questions.js").Waiting & { isGone?: boolean }} Row
 */

const MOST_NAMED = 8;

/** @type {(line: Line) => false | object} */
const doubt = (line) => line.overview?.alarm_quality === "stale" && h("span.flag", "may be old");

/** @type {(unit: string, batch: Glance) => string} */
const nameOf = (unit, { number, lot }) => `${unit} batch ${number}${lot ? `, lot ${lot}` : ""}`;

/** @type {(batch: Glance) => string} */
const doing = ({ state, steps }) => [state !== "running" && state, steps.join(", ")].filter(Boolean).join(": ") || state;

/** The same as {@link batchesOnTile}, for a tile that has room for no words. @type {(line: Line) => string[]} */
export const batchesInWords = (line) =>
  unitsOf(line).flatMap(({ unit, batch }) => (batch ? [`${nameOf(unit, batch)}: ${doing(batch)}`, ...batch.questions.map(({ text }) => text)] : []));

/** @param {Line} line */
export function batchesOnTile(line) {
  const idle = unitsOf(line).flatMap(({ unit, batch }) => (batch ? [] : unit));
  const busy = unitsOf(line).flatMap(({ unit, batch }) => {
    if (!batch) return [];
    return h(
      ".unit",
      { "data-unit": unit, class: batch.why && "held", title: [batch.recipe, batch.why].filter(Boolean).join(": ") },
      h("small", nameOf(unit, batch)),
      h("small", h("b", doing(batch))),
      batch.questions.map(({ text }) => h("small.asks", { title: text }, text)),
    );
  });
  return h(".units-at-work", busy, idle.length > 0 && h("small.muted", `Idle: ${idle.join(", ")}`), doubt(line));
}

/** Whether any of them makes batches, or did when it last answered. @type {(lines: Line[]) => boolean} */
export const makeBatches = (lines) => lines.some((line) => line.makesBatches);

/** No search hides a question. @param {Line[]} lines */
export function questionsPanel(lines) {
  /** @type {Places<Row>} */
  const places = new Places();
  return () => {
    const waiting = questionsOn(lines);
    const rows = places.arrange(waiting, (row) => ({ ...row, isGone: true }));
    const unknown = lines.filter((line) => !line.overview?.units && !line.isForeign);
    const names = unknown.filter((line) => line.hasBeenAsked).map(({ name }) => name);
    const more = names.length > MOST_NAMED ? ` and ${names.length - MOST_NAMED} more` : "";
    return panel(
      "Questions",
      h("span.muted", plural(waiting.length, "question")),
      names.length > 0 && h("p.unknown", h("span.flag", "not known"), ` on ${names.slice(0, MOST_NAMED).join(", ")}${more}`),
      h(".all-questions", places.listeners, rows.map(questionRow)),
      !rows.length && !unknown.length && h("p.empty", "No batch is asking."),
    );
  };
}

/** One that has gone keeps its room for a moment, so that the next does not move under the pointer. @param {Row} row */
function questionRow({ key, line, unit, batch, question, isGone }) {
  const age = question.asked_ms && h("small", `for ${span(line.now - question.asked_ms)}`);
  const place = h("a", { href: link(line.name, "batches", unit) }, h("b", line.name), ` ${nameOf(unit, batch)}`);
  const attributes = { key, "data-line": line.name, style: isGone ? "visibility:hidden" : null };
  return h(".question", attributes, h("header", place, doubt(line), age), questionForm(line, unit, batch.number, question));
}
