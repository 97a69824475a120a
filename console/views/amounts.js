// Boxes for a batch's amounts, and what has been typed into them.

import { h } from "../dom.js";
import { refuse } from "../model/orders.js";
import { onlyFor } from "../model/roles.js";
import { Mistake, valuesOf } from "../model/typing.js";
import { noteTyping, valueIn } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {Record<string, number>} Values
 * @typedef {{ name: string, unit: string, min: number, max: number, initial?: number }} Quantity
 */

/** @param {Quantity} quantity @param {string} [typed] */
export function box({ name, initial, ...span }, typed) {
  const takes = valuesOf({ point: name, ...span });
  const oninput = (/** @type {Event} */ { target }) => noteTyping(target, span);
  const attributes = { type: "text", inputmode: "decimal", autocomplete: "off", value: typed ?? initial, name, "aria-label": name };
  return h("input", { ...attributes, placeholder: takes, title: takes, oninput, ...onlyFor("operator") });
}

/**
 * The values in a form's boxes. If one will not do, the operator is told, and there are none.
 * @param {Line} line @param {string} unit @param {Element | null} form @param {Quantity[]} quantities
 */
export function typedIn(line, unit, form, quantities) {
  /** @type {Values} */
  const values = {};
  for (const { name, ...span } of quantities) {
    const input = [...(form?.querySelectorAll("input") ?? [])].find((it) => it.name === name);
    const typed = input?.value;
    try {
      values[name] = valueIn(input, span);
    } catch (error) {
      if (!(error instanceof Mistake)) throw error;
      refuse(line, `batch ${unit}`, `“${typed}” for ${name}`, error.message);
      return undefined;
    }
  }
  return values;
}
