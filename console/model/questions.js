// What the batches of any lines are waiting to be told.

/**
 * @typedef {import("./line.js").Line} Line
 * @typedef {import("../views/batches.js").Question} Question
 * @typedef {{ number: number, recipe: string | null, lot: string | null, state: string, why: string | null,
 *   steps: string[], questions: Question[] }} Glance
 * @typedef {{ unit: string, batch: Glance | null }} UnitAtWork
 * @typedef {{ key: string, line: Line, unit: string, batch: Glance, question: Question }} Waiting
 */

/** @type {(line: Line) => UnitAtWork[]} */
export const unitsOf = (line) => line.overview?.units ?? [];

/**
 * The oldest is first, so a new one moves no other. One that is asked anew has a new key.
 * @type {(lines: Line[]) => Waiting[]}
 */
export function questionsOn(lines) {
  const all = [];
  for (const line of lines) {
    for (const { unit, batch } of unitsOf(line)) {
      if (!batch) continue;
      for (const question of batch.questions) {
        all.push({ key: `${line.name} ${unit} ${batch.number} ${question.line} ${question.asked_ms}`, line, unit, batch, question });
      }
    }
  }
  return all.sort((a, b) => (a.question.asked_ms ?? 0) - (b.question.asked_ms ?? 0));
}
