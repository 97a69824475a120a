// One unit's batch: where it stands, what it asks, and its record. All but the live values comes from what is saved.

import { h } from "../dom.js";
import { number as digits, sentence, timeOfDay, unit as unitOf } from "../format.js";
import { Live } from "../model/live.js";
import { orderBatch } from "../model/orders.js";
import { Poll } from "../model/polls.js";
import { onlyFor } from "../model/roles.js";
import { meantIn } from "../model/sight.js";
import { announce } from "../model/tasks.js";
import { box, typedIn } from "./amounts.js";
import { comparisonPanel } from "./comparison.js";
import { amountsForm, handForm, stepButtons } from "./corrections.js";
import { formulasPanel } from "./formulas.js";
import { noSuchTag, notice, waiting } from "./frame.js";
import { recordPanel } from "./batch-record.js";
import { choice, disarm, flag, guarded, link, panel, symbol, table, value } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {Record<string, number>} Values
 * @typedef {Record<string, string>} Texts
 * @typedef {import("./amounts.js").Quantity} Quantity
 * @typedef {import("./formulas.js").Formula} Formula
 * @typedef {{ name: string, phase: string, state: string, began_ms: number | null, inputs: Values, outputs: Values,
 *   waits_for?: string }} Step
 * @typedef {{ line: number, step: string, text: string, min: number, max: number, settles_a_dose: boolean }} Question
 * @typedef {{ number: number, recipe: string | null, lot: string | null, formula: string | null, state: string, line: number, why: string | null,
 *   is_stranded: boolean, steps: Step[], questions: Question[], adjustable?: Quantity[] }} Batch
 * @typedef {{ unit: string, recipes: { name: string, parameters: Quantity[] }[], batches: Batch[], next: number,
 *   phases: { name: string, inputs: Quantity[] }[], live_state: string | null, quality: string }} Unit
 * @typedef {{ first?: string, unit?: string, number?: number, lot?: string, count?: number, phase?: string, edited?: { recipe: string, formula?: Formula } }} Chosen
 * @typedef {{ recipe: string, formula?: string, lot?: string, typed: Texts, meant: Record<string, object | undefined>, lost: Texts }} Draft
 */

const ENDED = ["stopped", "aborted", "complete", "ended"];
/** Each order's button, and the states in which it can be given. */
const ORDERS = [
  { order: "hold", label: "Hold", states: ["running", "restarting"] },
  { order: "restart", label: "Resume", states: ["held"] },
  { order: "stop", label: "Stop", states: ["running", "holding", "held", "restarting"] },
  { order: "abort", label: "Abort", states: ["running", "holding", "held", "restarting", "stopping"] },
];
const STRANDED = " Its unit no longer fits it. Roll that revision back, or stop or abort the batch.";

/**
 * What has been typed for each unit's next batch. It outlasts its boxes, which would come back with their defaults.
 * @type {Map<string, Draft>}
 */
const drafts = new Map();

/** @param {Line} line @param {AbortSignal} signal @param {Chosen} chosen */
export function batchesPage(line, signal, chosen) {
  const live = new Live(line, signal);
  /** @type {Poll<Unit[]>} */
  const poll = new Poll(signal, () => line.get("/v1/batches"));
  /** @type {Poll<{ formulas: Formula[] }>} */
  const saved = new Poll(signal, () => line.get("/v1/formulas"));
  /** @type {Poll<import("./batch-record.js").BatchRecord>} */
  const record = new Poll(signal, async () => {
    const shown = poll.answer?.find(({ unit }) => unit === chosen.unit);
    const number = chosen.number ?? shown?.batches[0]?.number;
    return shown && number ? line.get(`/v1/batches/${encodeURIComponent(shown.unit)}/${number}`) : undefined;
  });
  const comparison = comparisonPanel(line, signal, chosen, () => {
    const latest = poll.answer?.find(({ unit }) => unit === chosen.unit)?.batches[0];
    return latest && latest.number - (ENDED.includes(latest.state) ? 0 : 1);
  });

  /** @param {string | undefined} tag */
  return (tag) => {
    const units = poll.answer?.map((it) => ({ ...it, quality: poll.quality(it.quality) }));
    if (!units?.length) return units ? notice("This line makes no batches.") : waiting();
    tag ||= chosen.first ??= units[0].unit;
    const unit = units.find(({ unit }) => unit === tag);
    if (!unit) return noSuchTag(line, tag);
    if (chosen.unit !== tag) Object.assign(chosen, { unit: tag, number: undefined, edited: undefined });
    const tabs = units.map(({ unit: name, batches: [its] }) => {
      const attributes = { href: link(line.name, "batches", name), "aria-current": name === unit.unit && "true" };
      return h("a", attributes, (its?.why || its?.questions.length > 0) && symbol("medium", undefined), name);
    });
    const [batch] = unit.batches;
    const its = record.answer?.unit === unit.unit ? record.answer : undefined;
    const isIdle = !batch || ENDED.includes(batch.state);
    const formulas = saved.answer?.formulas.filter((it) => it.unit === unit.unit) ?? [];
    return [
      h("nav.units", h("h2", "Unit"), tabs),
      isIdle && starter(line, unit, formulas, chosen),
      batch && h(".batches", progress(line, live, unit, timesOf(units), chosen), recordPanel(its, batch.number, chosen)),
      !batch && chosen.number && h(".batches", recordPanel(its, unit.next, chosen)),
      comparison(),
      formulasPanel(line, unit.unit, unit.recipes, formulas, chosen),
    ];
  };
}

/** @param {Line} line @param {Unit} unit @param {Formula[]} formulas @param {Chosen} chosen */
function starter(line, { unit, recipes, next: number }, formulas, chosen) {
  if (!recipes.length) return notice(`${unit} has no recipes.`);
  const place = `${line.name} ${unit}`;
  /** @type {(recipe: string) => Draft} */
  const begin = (recipe) => {
    const fresh = { recipe, typed: {}, meant: {}, lost: {} };
    drafts.set(place, fresh);
    return fresh;
  };
  const draft = drafts.get(place) ?? begin(recipes[0].name);
  const { typed, meant, lost } = draft;
  const choose = (/** @type {string} */ name) => name !== draft.recipe && Object.assign(begin(name), { lot: draft.lot });
  const [title, tools] = [`Start batch ${number}`, choice(recipes.map(({ name }) => [name, name]), draft.recipe, choose)];
  const recipe = recipes.find(({ name }) => name === draft.recipe);
  if (!recipe) return panel(title, tools, loss(`the recipe ${draft.recipe}`, Object.entries(typed), "Choose a recipe."));

  // A loss stands until the operator has seen it.
  for (const name of Object.keys(typed)) {
    if (!recipe.parameters.some((it) => it.name === name)) lost[name] = typed[name];
  }
  const hasLost = Object.keys(lost).length > 0;
  const accept = () => {
    for (const name of Object.keys(lost)) delete typed[name];
    draft.lost = {};
    announce();
  };
  /** @param {HTMLInputElement & { meant?: object }} input */
  const keep = (input) => {
    typed[input.name] = input.value;
    meant[input.name] = input.meant;
  };
  /** A box that was drawn anew has the digits, and must be told what they meant. */
  const typedBoxes = () => {
    const all = /** @type {HTMLInputElement[]} */ ([...document.querySelectorAll("form.recipe input")]);
    return all.filter(({ name }) => name in typed).map((input) => Object.assign(input, { meant: meant[input.name] }));
  };
  const ours = formulas.filter((it) => it.recipe === recipe.name);
  const formula = ours.find(({ name }) => name === draft.formula);
  // What a formula leaves out is the recipe's own amount, which the copy fills in.
  const given = () => recipe.parameters.filter(({ name }) => !draft.formula || typed[name] || (formula && name in formula.amounts));
  const start = async () => {
    const inputs = typedBoxes();
    const parameters = typedIn(line, unit, document.querySelector("form.recipe"), given());
    // One whose unit has changed is now empty.
    inputs.forEach(keep);
    chosen.number = undefined;
    const as = meantIn(line, Object.fromEntries(recipe.parameters.map((it) => [it.name, it.unit])));
    const body = { order: "start", recipe: recipe.name, lot: draft.lot?.trim() || undefined, formula: draft.formula, parameters, as };
    if (parameters && (await orderBatch(line, unit, number, "Start", body)) && drafts.get(place) === draft) begin(recipe.name);
  };
  const onsubmit = (/** @type {Event} */ event) => event.preventDefault();
  const oninput = (/** @type {{ target: HTMLInputElement }} */ { target }) => {
    keep(target);
    disarm();
  };
  const allowed = { type: "button", disabled: hasLost, ...onlyFor("operator") };
  const boxes = recipe.parameters.map((it) => {
    const initial = draft.formula ? formula?.amounts[it.name] : it.initial;
    return h("label", { key: it.name }, `${it.name} `, box({ ...it, initial }, typed[it.name]), " ", unitOf(it));
  });
  const take = (/** @type {string} */ name) => Object.assign(begin(recipe.name), { lot: draft.lot, formula: name || undefined });
  const keepLot = (/** @type {{ target: HTMLInputElement }} */ { target }) => {
    draft.lot = target.value;
    disarm();
  };
  const lot = { type: "text", maxlength: 64, value: draft.lot, "aria-label": "Lot number", oninput: keepLot, ...onlyFor("operator") };
  const names = [["", "No formula"], ...ours.map(({ name }) => [name, name])];
  const key = `${unit} ${recipe.name} ${number} ${draft.formula} ${formula?.version}`;
  return panel(
    title,
    tools,
    hasLost && loss("a parameter", Object.entries(lost), h("button", { onclick: accept }, "I have checked the amounts")),
    h(".lot", { key: `${place} ${number}` }, h("label", "Lot number ", h("input", lot)), (ours.length > 0 || draft.formula) && choice(names, draft.formula ?? "", take)),
    h(
      "form.recipe",
      { key, onsubmit, oninput, onfocusin: typedBoxes },
      boxes,
      guarded(line, key, "Start", start, allowed, undefined),
    ),
  );
}

/** @param {string} what @param {[string, string][]} typed @param {unknown} remedy */
function loss(what, typed, remedy) {
  const amounts = typed.length > 0 && ` What you typed is gone: ${typed.map(([name, text]) => `${name} ${text}`).join(", ")}.`;
  return h(".waiting", { role: "alert" }, symbol("medium", undefined), h("span", `A revision renamed or removed ${what}.`, amounts), remedy);
}

/**
 * The tags of the phases' inputs that are times. A step may run another unit's phase.
 * @param {Unit[]} units
 */
function timesOf(units) {
  const phases = units.flatMap(({ unit, phases }) => phases.map(({ name, inputs }) => ({ tag: `${unit}-${name}`, inputs })));
  return new Set(phases.flatMap(({ tag, inputs }) => inputs.filter(({ unit }) => unit === "s").map(({ name }) => `${tag}.${name}`)));
}

/** @param {Line} line @param {Live} live @param {Unit} unit @param {Set<string>} times @param {Chosen} chosen */
function progress(line, live, { unit, phases, batches: [batch], live_state, quality }, times, chosen) {
  const { number, recipe, state, why, steps, questions } = batch;
  live.want(steps.filter(isActive).flatMap(({ phase, outputs }) => Object.keys(outputs).filter(isVariable).map((name) => `${phase}.${name}`)));
  const canGoOn = !batch.is_stranded && !questions.some((it) => it.settles_a_dose);
  const buttons = ORDERS.map(({ order, label, states }) => {
    const body = order === "restart" ? { order, line: batch.line } : { order };
    const give = () => orderBatch(line, unit, number, label, body);
    const allowed = { disabled: !states.includes(state) || (order === "restart" && !canGoOn), ...onlyFor("operator") };
    // To hold can do no harm, and may be urgent.
    if (order === "hold") return h("button", { ...allowed, onclick: give }, label);
    return guarded(line, `${unit} ${number} ${JSON.stringify(body)}`, label, give, allowed, undefined);
  });
  const doubt = live_state && live_state !== state && h("span.muted", `control last showed ${live_state}`);
  // The record says what was last saved. Only control's own word shows that the batch still goes on.
  const isLost = quality === "stale" && state !== "held" && !ENDED.includes(state);
  const isHeld = state === "held";
  const rows = steps.map((step) => stepRow(step, times, batch.is_stranded ? undefined : live, isHeld && stepButtons(line, unit, batch, step)));
  return panel(
    [`Batch ${number} of ${recipe ?? "a lost recipe"}`, batch.lot && `lot ${batch.lot}`, batch.formula && `formula ${batch.formula}`].filter(Boolean).join(", "),
    [doubt, flag(quality), h("b.batch-state", isLost ? `Not known to be ${state}` : sentence(state)), h(".actions", buttons)],
    why && h(".waiting", { role: "alert" }, symbol("medium", undefined), `Held because ${why}.`, batch.is_stranded && STRANDED),
    h(".questions", questions.map((it) => questionForm(line, unit, number, it))),
    h(".scroll", table(["Step", "State", "Began", "Asked", "Reported", ""], rows, "No step has begun.")),
    isHeld && h(".corrections", amountsForm(line, unit, batch), handForm(line, unit, batch, phases, chosen)),
  );
}

/** @param {Step} step */
const isActive = ({ state }) => state !== "idle" && state !== "skipped" && !ENDED.includes(state);

/** @param {string} name */
function isVariable(name) {
  return !name.startsWith("(");
}

/** @param {Step} step @param {Set<string>} times @param {Live | undefined} live @param {object | false} buttons */
function stepRow(step, times, live, buttons) {
  /** @type {(values: Values, show: (name: string, saved: number) => unknown) => object[]} */
  const figures = (values, show) =>
    Object.entries(values).map(([name, saved]) => h("span.figure-of-step", h("small", `${name} `), show(name, saved)));
  // The record has a time in milliseconds, and an operator gives it in seconds.
  const asked = figures(step.inputs, (name, saved) => (times.has(`${step.phase}.${name}`) ? `${digits(saved / 1000)} s` : digits(saved)));
  // How long it has fed is in the record alone, under a name in brackets.
  const reported = figures(step.outputs, (name, saved) =>
    isActive(step) && live && isVariable(name) ? value(live, { point: `${step.phase}.${name}` }, {}) : digits(saved),
  );
  return h(
    "tr",
    { "aria-current": isActive(step) && "true", class: step.state === "idle" && "muted", "data-step": step.name },
    h("td", step.name),
    h("td", step.waits_for ? `waits for ${step.waits_for}` : step.state),
    h("td", step.began_ms && timeOfDay(step.began_ms)),
    h("td", asked),
    h("td.text", reported),
    h("td", buttons),
  );
}

/**
 * A question that is asked anew gets a new box, so what was typed for one never answers another.
 * @param {Line} line @param {string} unit @param {number} number @param {Question} question
 */
function questionForm(line, unit, number, { line: asked, step, text, min, max, settles_a_dose }) {
  const quantity = { name: step, unit: settles_a_dose ? "s" : "", min, max };
  const onsubmit = (/** @type {Event & { target: HTMLFormElement }} */ event) => {
    event.preventDefault();
    const value = typedIn(line, unit, event.target, [quantity])?.[step];
    if (value === undefined) return;
    orderBatch(line, unit, number, `Answer ${value} ${quantity.unit}`.trim(), { order: "answer", line: asked, value });
  };
  const button = h("button", onlyFor("operator"), "Answer");
  const words = h("span", text, settles_a_dose && " The batch can then be resumed.");
  const answer = h("label", box(quantity), " ", quantity.unit);
  return h("form.waiting", { key: asked, onsubmit }, symbol("medium", undefined), h("b", step), words, answer, button);
}
