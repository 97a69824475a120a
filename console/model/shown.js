// What is shown of a value. Every view, trend and export takes it from here, so none can leave out a doubt or a force.

import { nameOf, number } from "../format.js";

/**
 * @typedef {{ value: number | null, quality: string, forced?: number }} Reading
 * @typedef {Reading & { marks: string[] }} Marked
 * @typedef {{ min?: number, max?: number, kind?: string, states?: unknown, choices?: string[] }} Field
 */

const BYPASS = /^(.*)\.(?:INTERLOCK|PERMISSIVE)\d+$/;
/** The points that say what a whole block is doing. */
const OF_A_BLOCK = /\.(STATE|ACTUAL)$/;

/**
 * A history's sample does not say which of the two marked a block.
 * @type {(point: string, quality?: string) => string | undefined}
 */
export const pastQuality = (point, quality) => (quality === "forced" && OF_A_BLOCK.test(point) ? "forced or bypassed" : quality);

/**
 * Adds the words that must go with a reading: its quality unless that is good, and whether it is forced or bypassed.
 * A quality says only the worst of these, and calls a bypass a force.
 * @template {Reading} R
 * @param {string[]} forces the subjects of those that stand
 * @param {string} point
 * @param {R} reading
 * @returns {R & Marked}
 */
export function marked(forces, point, reading) {
  const { quality, forced } = reading;
  const block = point.replace(OF_A_BLOCK, "");
  const isBypassed = forces.some((subject) => BYPASS.exec(subject)?.[1] === block);
  const isForced = forced !== undefined || forces.includes(block) || (quality === "forced" && !isBypassed);
  const doubts = ["good", "pending", "forced"].includes(quality) ? [] : [quality];
  return { ...reading, marks: [...doubts, ...(isForced ? ["forced"] : []), ...(isBypassed ? ["bypassed"] : [])] };
}

/**
 * A reading's `text`, and the `value` to draw. A stale number is the last that was heard. But whatever makes a state
 * stale also stops machinery, so the last word of one is no guide. What was written stands until it is written again.
 * @type {(reading: Marked, field: Field) => Marked & { text: string }}
 */
export function shown(reading, field) {
  const isLost = reading.quality === "stale" && field.kind !== "written" && nameOf(reading.value, field);
  return isLost ? { ...reading, value: null, text: "Unknown" } : { ...reading, text: number(reading.value, field) };
}
