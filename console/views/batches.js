// One unit's batch: where it stands, what it asks, and its record. All but the live values comes from what is saved.

import { h } from "../dom.js";
import { sentence, timeOfDay, unit as unitOf } from "../format.js";
import { Live } from "../model/live.js";
import { orderBatch, refuse } from "../model/orders.js";
import { onlyFor } from "../model/roles.js";
import { announce, repeat } from "../model/tasks.js";
import { Mistake, readValue, valuesOf } from "../model/typing.js";
import { noSuchTag, notice } from "./frame.js";
import { plain, recordPanel } from "./batch-record.js";
import { choice, disarm, flag, guarded, link, panel, symbol, table } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {Record<string, number>} Values
 * @typedef {{ name: string, unit: string, min: number, max: number, initial?: number }} Quantity
 * @typedef {{ name: string, phase: string, state: string, began_ms: number | null, inputs: Values, outputs: Values }} Step
 * @typedef {{ line: number, step: string, text: string, min: number, max: number }} Question
 * @typedef {{ number: number, recipe: string | null, state: string, line: number, why: string | null,
 *   is_stranded: boolean, steps: Step[], questions: Question[] }} Batch
 * @typedef {{ unit: string, recipes: { name: string, parameters: Quantity[] }[], batches: Batch[],
 *   live_state: string | null, quality: string }} Unit
 * @typedef {{ unit?: string, recipe?: string, number?: number }} Chosen
 */

const ASK_EVERY_MS = 400;
const ENDED = ["stopped", "aborted", "complete"];
/** Each order's button, and the states in which it can be given. */
const ORDERS = [
  { order: "hold", label: "Hold", states: ["running", "restarting"] },
  { order: "restart", label: "Resume", states: ["held"] },
  { order: "stop", label: "Stop", states: ["running", "holding", "held", "restarting"] },
  { order: "abort", label: "Abort", states: ["running", "holding", "held", "restarting", "stopping"] },
];
const STRANDED = " Its recipe no longer fits what it has begun. Roll that revision back, or stop or abort the batch.";

/** @param {Line} line @param {AbortSignal} signal */
export function batchesPage(line, signal) {
  const live = new Live(line, signal);
  /** @type {Chosen} */
  let chosen = {};
  /** @type {Unit[] | undefined} */
  let units;
  /** @type {import("./batch-record.js").BatchRecord | undefined} */
  let record;
  repeat(signal, ASK_EVERY_MS, async () => {
    units = (await line.get("/v1/batches")) ?? units?.map((it) => ({ ...it, quality: "stale" }));
    const shown = units?.find(({ unit }) => unit === chosen.unit) ?? units?.[0];
    const number = chosen.number ?? shown?.batches[0]?.number;
    if (shown && number) record = await line.get(`/v1/batches/${encodeURIComponent(shown.unit)}/${number}`);
    announce();
  });

  /** @param {string | undefined} tag */
  return (tag) => {
    if (!units?.length) return notice(units ? "This line makes no batches." : "Waiting for a copy that has caught up…");
    const unit = tag ? units.find(({ unit }) => unit === tag) : units[0];
    if (!unit) return noSuchTag(line, tag);
    if (chosen.unit !== unit.unit) chosen = { unit: unit.unit };
    const tabs = units.map(({ unit: name, batches: [its] }) => {
      const attributes = { href: link(line.name, "batches", name), "aria-current": name === unit.unit && "true" };
      return h("a", attributes, (its?.why || its?.questions.length > 0) && symbol("medium", undefined), name);
    });
    const [batch] = unit.batches;
    const its = record?.unit === unit.unit ? record : undefined;
    return [
      h("nav.units", h("h2", "Unit"), tabs),
      (!batch || ENDED.includes(batch.state)) && starter(line, unit, chosen),
      batch && h(".batches", progress(line, live, unit), recordPanel(its, batch.number, chosen)),
    ];
  };
}

/** @param {Line} line @param {Unit} unit @param {Chosen} chosen */
function starter(line, { unit, recipes, batches }, chosen) {
  const recipe = recipes.find(({ name }) => name === chosen.recipe) ?? recipes[0];
  if (!recipe) return notice(`${unit} has no recipes.`);
  const number = (batches[0]?.number ?? 0) + 1;
  const start = () => {
    const parameters = typedIn(line, unit, document.querySelector("form.recipe"), recipe.parameters);
    chosen.number = undefined;
    if (parameters) orderBatch(line, unit, number, "Start", { order: "start", recipe: recipe.name, parameters });
  };
  const key = `${unit} ${recipe.name} ${number}`;
  const onsubmit = (/** @type {Event} */ event) => event.preventDefault();
  return panel(
    `Start batch ${number}`,
    choice(recipes.map(({ name }) => [name, name]), recipe.name, (/** @type {string} */ name) => (chosen.recipe = name)),
    h(
      "form.recipe",
      { key, onsubmit, oninput: disarm },
      recipe.parameters.map((it) => h("label", `${it.name} `, box(it), " ", unitOf(it))),
      guarded(line, key, "Start", start, { type: "button", ...onlyFor("operator") }, undefined),
    ),
  );
}

/** @param {Line} line @param {Live} live @param {Unit} unit */
function progress(line, live, { unit, batches: [batch], live_state, quality }) {
  const { number, recipe, state, why, steps, questions } = batch;
  live.want(steps.filter(isActive).flatMap(({ phase, outputs }) => Object.keys(outputs).map((name) => `${phase}.${name}`)));
  const buttons = ORDERS.map(({ order, label, states }) => {
    const body = order === "restart" ? { order, line: batch.line } : { order };
    const give = () => orderBatch(line, unit, number, label, body);
    const allowed = { disabled: !states.includes(state) || (order === "restart" && batch.is_stranded), ...onlyFor("operator") };
    // To hold can do no harm, and may be urgent.
    if (order === "hold") return h("button", { ...allowed, onclick: give }, label);
    return guarded(line, `${unit} ${number} ${JSON.stringify(body)}`, label, give, allowed, undefined);
  });
  const doubt = live_state && live_state !== state && h("span.muted", `control last showed ${live_state}`);
  const rows = steps.map((step) => stepRow(step, batch.is_stranded ? undefined : live));
  return panel(
    `Batch ${number} of ${recipe ?? "a lost recipe"}`,
    [doubt, flag(quality), h("b.batch-state", sentence(state)), h(".actions", buttons)],
    why && h(".waiting", { role: "alert" }, symbol("medium", undefined), `Held because ${why}.`, batch.is_stranded && STRANDED),
    h(".questions", questions.map((it) => question(line, unit, number, it))),
    h(".scroll", table(["Step", "State", "Began", "Asked", "Reported"], rows, "No step has begun.")),
  );
}

/** @param {Step} step */
const isActive = ({ state }) => state !== "idle" && !ENDED.includes(state);

/** @param {Step} step @param {Live | undefined} live */
function stepRow(step, live) {
  /** @type {(values: Values, isLive: boolean) => object[]} */
  const figures = (values, isLive) =>
    Object.entries(values).map(([name, saved]) => {
      const now = isLive ? live?.reading(`${step.phase}.${name}`) : undefined;
      const value = now ? h("span.value", { class: now.quality }, h("b", plain(now.value)), flag(now.quality)) : plain(saved);
      return h("span.figure-of-step", h("small", `${name} `), value);
    });
  return h(
    "tr",
    { "aria-current": isActive(step) && "true", class: step.state === "idle" && "muted", "data-step": step.name },
    h("td", step.name),
    h("td", step.state),
    h("td", step.began_ms && timeOfDay(step.began_ms)),
    h("td", figures(step.inputs, false)),
    h("td.text", figures(step.outputs, isActive(step))),
  );
}

/**
 * A question that is asked anew gets a new box, so what was typed for one never answers another.
 * @param {Line} line @param {string} unit @param {number} number @param {Question} question
 */
function question(line, unit, number, { line: asked, step, text, min, max }) {
  const quantity = { name: step, unit: "", min, max };
  const onsubmit = (/** @type {Event & { target: HTMLFormElement }} */ event) => {
    event.preventDefault();
    const value = typedIn(line, unit, event.target, [quantity])?.[step];
    if (value !== undefined) orderBatch(line, unit, number, `Answer ${value}`, { order: "answer", line: asked, value });
  };
  const button = h("button", onlyFor("operator"), "Answer");
  return h("form.waiting", { key: asked, onsubmit }, symbol("medium", undefined), h("b", step), text, box(quantity), button);
}

/** @param {Quantity} quantity */
function box({ name, initial, ...span }) {
  const takes = valuesOf({ point: name, ...span });
  const attributes = { type: "text", inputmode: "decimal", autocomplete: "off", value: initial, "aria-label": name };
  return h("input", { ...attributes, placeholder: takes, title: takes, ...onlyFor("operator") });
}

/**
 * The values in a form's boxes. If one will not do, the operator is told, and there are none.
 * @param {Line} line @param {string} unit @param {Element | null} form @param {Quantity[]} quantities
 */
function typedIn(line, unit, form, quantities) {
  /** @type {Values} */
  const values = {};
  for (const [at, { name, ...span }] of quantities.entries()) {
    const typed = form?.querySelectorAll("input")[at].value ?? "";
    try {
      values[name] = readValue(typed, { point: name, ...span });
    } catch (error) {
      if (!(error instanceof Mistake)) throw error;
      refuse(line, `batch ${unit}`, `“${typed}” for ${name}`, error.message);
      return undefined;
    }
  }
  return values;
}
