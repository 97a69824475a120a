// Reads what an operator has typed. A value is taken as it was meant, or refused.

import { nameOf, range, unit } from "../format.js";

/** @typedef {{ point: string, unit: string, min: number, max: number, whole?: boolean, choices?: string[], states?: object }} Field */

const NUMBER = /^[+-]?(\d+[.,]?\d*|[.,]\d+)(e[+-]?\d+)?$/i;
/** Its mark could separate thousands as well as decimals. */
const GROUPED = /^[+-]?[1-9]\d{0,2}([.,])\d{3}$/;

/** What was typed is no value for its point. The message says why. */
export class Mistake extends Error {}

/** What was typed had another meaning then. It must be thrown away, or a second try would send it in the new one. */
export class Outdated extends Mistake {}

/** @type {(typed: string, field: Field) => number} */
export function readValue(typed, field) {
  const text = typed.trim().replace("−", "-");
  const chosen = field.choices?.indexOf(text.toLowerCase()) ?? -1;
  if (chosen >= 0) return chosen;
  const value = NUMBER.test(text) ? Number(text.replace(",", ".")) : NaN;
  if (mayGroupThousands(text)) {
    const readings = `${value} or ${text.replace(/[.,]/, "")}`;
    throw new Mistake(`the ${text.includes(",") ? "comma" : "point"} could mean ${readings}. Type one of those`);
  }
  if (!(value >= field.min && value <= field.max) || (field.whole && !Number.isInteger(value))) {
    const numbers = `a ${field.whole ? "whole " : ""}number from ${range(field)} ${unit(field) ?? ""}`.trim().replace(/ from any.*/, "");
    throw new Mistake(`it takes ${field.choices ? valuesOf(field) : numbers}`);
  }
  return value;
}

/**
 * The same, for text that was begun when the field was as it `was`. A revision may have come since.
 * @type {(typed: string, was: Field, field: Field) => number}
 */
export function readAsMeant(typed, was, field) {
  const value = unit(was) === unit(field) ? readValue(typed, was) : NaN;
  const [meant, means] = [was, field].map((it) => unit(it) || nameOf(value, it) || "no unit");
  if (meant !== means) throw new Outdated(`a revision has changed it from ${meant} to ${means} since you began to type`);
  return readValue(typed, field);
}

/**
 * The console shows decimals after a point, so that is in doubt only where the browser's language groups with it.
 * @type {(text: string) => boolean}
 */
function mayGroupThousands(text) {
  const mark = GROUPED.exec(text)?.[1];
  return mark === "," || (mark === "." && (1_000_000).toLocaleString().includes("."));
}

/** @type {(field: Field) => string} */
export function valuesOf({ min, max, choices }) {
  if (choices) return new Intl.ListFormat("en-GB", { type: "disjunction" }).format(choices.slice(0, max + 1));
  return range({ min, max });
}
