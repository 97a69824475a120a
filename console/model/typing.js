// Reads what an operator has typed. A value is taken as it was meant, or refused.

/** @typedef {{ point: string, unit: string, min: number, max: number, whole?: boolean, choices?: string[] }} Field */

const NUMBER = /^[+-]?(\d+[.,]?\d*|[.,]\d+)(e[+-]?\d+)?$/i;
/** Its mark could separate thousands as well as decimals. */
const GROUPED = /^[+-]?[1-9]\d{0,2}([.,])\d{3}$/;

/** What was typed is no value for its point. The message says why. */
export class Mistake extends Error {}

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
    const kind = field.choices ? "" : `a ${field.whole ? "whole " : ""}number from `;
    throw new Mistake(`it takes ${kind}${valuesOf(field)}`);
  }
  return value;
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
  return `${+min.toPrecision(7)} to ${+max.toPrecision(7)}`;
}
