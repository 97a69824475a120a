// The forces and bypasses that stand, and the way to make one.

import { h } from "../dom.js";
import { sentence, span, timeOfDay, unit } from "../format.js";
import { ask, refuse } from "../model/orders.js";
import { onlyFor } from "../model/roles.js";
import { announce, persist, repeat } from "../model/tasks.js";
import { meantIn } from "../model/sight.js";
import { Mistake, Outdated, readAsMeant, valuesOf } from "../model/typing.js";
import { disarm, flag, guarded, panel, table } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {{ subject: string, text: string, who: string, until_unix_ms: number, taken: boolean }} Force
 * @typedef {import("../model/typing.js").Field & { kind?: string }} Field
 * @typedef {{ subject: string, value: string, minutes: string, boxes: number, begunWith?: Map<string, Field> }} Draft
 */

const ASK_EVERY_MS = 400;
const LENGTHS = { 1: "1 min", 10: "10 min", 60: "1 h", 480: "8 h", 1440: "24 h" };
const MOST_OFFERED = 30;
const PERCENT = { point: "", unit: "%", min: 0, max: 100 };
/** @type {Record<string, string>} */
const SWITCHED = { off: "0", on: "100" };

/** @type {(line: Line, signal: AbortSignal, chosen: { draft?: Draft }) => () => unknown} */
export function forcesPage(line, signal, chosen) {
  let forces = /** @type {Force[] | undefined} */ (undefined);
  let interlocks = /** @type {Record<string, string>} */ ({});
  let fields = /** @type {Map<string, Field> | undefined} */ (undefined);
  const draft = (chosen.draft ??= { subject: "", value: "", minutes: "10", boxes: 0 });
  repeat(signal, ASK_EVERY_MS, async () => {
    forces = await line.get("/v1/forces");
    announce();
  });
  persist(signal, () => line.get("/v1/interlocks")).then(async (answer) => {
    interlocks = answer?.interlocks ?? {};
    const catalog = await persist(signal, () => line.catalog());
    fields = catalog && forceablesIn(catalog);
  });

  return () => {
    const rows = (forces ?? []).map((force) => row(line, force));
    const nothing = forces ? "Nothing is forced or bypassed." : "The forces are not known.";
    const list = table(["Subject", "Is", "By", "Until", "Left>", ""], rows, nothing);
    const doubt = flag(line.isLive || !line.hasBeenAsked ? "good" : "stale");
    return [panel("Force or bypass", null, form(line, draft, interlocks, fields)), panel("Forces", doubt, h(".scroll", list))];
  };
}

/**
 * The sensors and the actuators. A sensor hides an actuator of its name.
 * @type {(catalog: { actuators: { name: string }[], points: (Field & { name: string })[] }) => Map<string, Field>}
 */
function forceablesIn({ actuators, points }) {
  const all = [...actuators.map(({ name }) => ({ ...PERCENT, name })), ...points.filter(({ kind }) => kind === "measured")];
  return new Map(all.map((it) => [it.name, it]));
}

/** @type {(line: Line, force: Force) => object} */
function row(line, { subject, text, who, until_unix_ms, taken }) {
  const release = () => ask(line, subject, `Release ${subject}`, "/v1/forces/release", { subject });
  return h(
    "tr",
    { key: subject, "data-force": subject },
    h("td", h("b", subject)),
    h("td.text", sentence(text), !taken && h("small", "Control has not taken it yet")),
    h("td", who),
    h("td", timeOfDay(until_unix_ms)),
    h("td.number", span(until_unix_ms - line.now)),
    h("td", guarded(line, `release ${subject}`, "Release", release, onlyFor("operator"))),
  );
}

/** @type {(line: Line, draft: Draft, interlocks: Record<string, string>, fields?: Map<string, Field>) => object} */
function form(line, draft, interlocks, fields) {
  const [subject, allowed] = [draft.subject.trim(), onlyFor("engineer")];
  const [isBypass, forced] = [Object.hasOwn(interlocks, subject), fields?.get(subject)];
  /** @type {(name: "subject" | "value" | "minutes", label: string) => object} */
  const field = (name, label) => ({
    ...allowed,
    "aria-label": label,
    placeholder: label,
    autocomplete: "off",
    oninput: (/** @type {{ target: HTMLInputElement }} */ { target }) => {
      draft[name] = target.value;
      draft.begunWith = draft.value ? (draft.begunWith ?? fields) : undefined;
      disarm();
      announce();
    },
  });
  if (draft.value) draft.begunWith ??= fields;
  const offered = Object.entries(interlocks).filter(([name]) => name.includes(subject)).slice(0, MOST_OFFERED);
  const lengths = Object.entries(LENGTHS).map(([value, text]) => h("option", { value, selected: value === "10" }, `for ${text}`));
  const button = { disabled: !subject || !fields, ...allowed };
  return h(
    ".entry.force",
    h("input", { ...field("subject", "Sensor, actuator or interlock"), list: "interlocks" }),
    h("datalist", { id: "interlocks" }, offered.map(([value, condition]) => h("option", { value }, condition))),
    h("input", { ...field("value", "Value"), key: draft.boxes, inputmode: "decimal", hidden: isBypass }),
    h("span.muted", isBypass ? interlocks[subject] : forced && `${valuesOf(forced)} ${unit(forced)}`),
    h("select", field("minutes", "For how long"), lengths),
    guarded(line, "force", isBypass ? "Bypass" : "Force", () => impose(line, draft, isBypass, forced), button),
  );
}

/** @type {(draft: Draft, field?: Field) => number} */
function valueOf(draft, field) {
  const [typed, meant] = [draft.value, draft.begunWith?.get(draft.subject.trim()) ?? field];
  if (!field || !meant) throw new Mistake("that is no sensor, actuator or interlock of this line");
  const word = typed.trim().toLowerCase();
  return readAsMeant(field.kind !== "measured" && Object.hasOwn(SWITCHED, word) ? SWITCHED[word] : typed, meant, field);
}

/** @type {(line: Line, draft: Draft, isBypass: boolean, field?: Field) => void} */
function impose(line, draft, isBypass, field) {
  const [subject, { value: typed, minutes }] = [draft.subject.trim(), draft];
  try {
    const value = isBypass ? undefined : valueOf(draft, field);
    const what = isBypass ? `Bypass ${subject}` : `Force ${subject} to ${value} ${field ? unit(field) : ""}`.trim();
    const as = isBypass ? undefined : meantIn(line, field?.unit);
    ask(line, subject, what, "/v1/forces", { subject, value, as, duration_ms: Number(minutes) * 60_000 });
  } catch (error) {
    if (!(error instanceof Mistake)) throw error;
    if (error instanceof Outdated) Object.assign(draft, { value: "", begunWith: undefined, boxes: draft.boxes + 1 });
    refuse(line, subject, `“${typed}” for ${subject}`, error.message);
  }
}
