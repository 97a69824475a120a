// What an operator can change in a held batch. Each order names the hold, so none strikes a batch that has moved on.

import { h } from "../dom.js";
import { number as digits, unit as unitOf } from "../format.js";
import { orderBatch, refuse } from "../model/orders.js";
import { onlyFor } from "../model/roles.js";
import { box, typedIn } from "./amounts.js";
import { choice, disarm, guarded } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {import("./amounts.js").Quantity} Quantity
 * @typedef {{ number: number, line: number, adjustable?: Quantity[] }} Held
 */

/** @param {Line} line @param {string} unit @param {Held} batch @param {{ name: string, state: string }} step */
export function stepButtons(line, unit, batch, { name, state }) {
  /** @type {(order: string, label: string) => object} */
  const button = (order, label) => {
    const give = () => orderBatch(line, unit, batch.number, `${label} ${name}`, { order, line: batch.line, step: name });
    return guarded(line, `${unit} ${batch.line} ${order} ${name}`, label, give, onlyFor("operator"), undefined);
  };
  // An earlier run of a step, and a phase that was run by hand, have a dot in their names.
  const [canSkip, canRepeat] = [["idle", "held"].includes(state), state !== "idle" && !name.includes(".")];
  return h(".actions", canSkip && button("skip", "Skip"), canRepeat && button("repeat", "Repeat"));
}

/** @param {Line} line @param {string} unit @param {Held} batch */
export function amountsForm(line, unit, batch) {
  const quantities = batch.adjustable ?? [];
  const set = (/** @type {Record<string, number>} */ typed) => {
    const changed = quantities.filter(({ name, initial }) => typed[name] !== initial);
    if (!changed.length) return refuse(line, `batch ${unit}`, "Set amounts", "No amount differs from the batch's");
    const parameters = Object.fromEntries(changed.map(({ name }) => [name, typed[name]]));
    return orderBatch(line, unit, batch.number, "Set amounts", { order: "set", line: batch.line, parameters });
  };
  return quantities.length > 0 && form(line, unit, batch, "amounts", quantities, "Set amounts", set);
}

/**
 * @param {Line} line @param {string} unit @param {Held} batch
 * @param {{ name: string, inputs: Quantity[] }[]} phases @param {{ phase?: string }} chosen
 */
export function handForm(line, unit, batch, phases, chosen) {
  const phase = phases.find(({ name }) => name === chosen.phase);
  const choose = (/** @type {string} */ name) => (chosen.phase = name === chosen.phase ? undefined : name);
  const run = (/** @type {Record<string, number>} */ inputs) =>
    orderBatch(line, unit, batch.number, `Run ${phase?.name}`, { order: "run", line: batch.line, phase: phase?.name, inputs });
  return [
    h(".correction", "Run by hand ", choice(phases.map(({ name }) => [name, name]), chosen.phase, choose)),
    phase && form(line, unit, batch, JSON.stringify(phase), phase.inputs, `Run ${phase.name}`, run),
  ];
}

/**
 * What is typed outlasts other corrections, until it has been given. A box that differs from the batch says so.
 * @param {Line} line @param {string} unit @param {Held} batch @param {string} what @param {Quantity[]} quantities @param {string} label
 * @param {(values: Record<string, number>) => unknown} give
 */
function form(line, unit, batch, what, quantities, label, give) {
  const key = `${unit} ${batch.number} ${what}`;
  const ours = () => [...document.forms].find((it) => it.getAttribute("aria-label") === label);
  const act = async () => {
    const values = typedIn(line, unit, ours() ?? null, quantities);
    if (values && (await give(values))) ours()?.reset();
  };
  const onsubmit = (/** @type {Event} */ event) => event.preventDefault();
  /** @param {Quantity} quantity */
  const difference = ({ name, initial }) => {
    const input = [...(ours()?.querySelectorAll("input") ?? [])].find((it) => it.name === name);
    return input && initial != null && input.value !== String(initial) && h("small.muted", ` in place of ${digits(initial)}`);
  };
  return h(
    "form.correction",
    { key, "aria-label": label, onsubmit, oninput: disarm },
    quantities.map((it) => h("label", { key: it.name }, `${it.name} `, box(it), " ", unitOf(it), difference(it))),
    guarded(line, `${key} ${batch.line}`, label, act, { type: "button", ...onlyFor("operator") }, undefined),
  );
}
