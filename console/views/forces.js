// The forces and bypasses that stand, and the way to make one.

import { h } from "../dom.js";
import { sentence, span, timeOfDay } from "../format.js";
import { ask, refuse } from "../model/orders.js";
import { onlyFor } from "../model/roles.js";
import { announce, persist, repeat } from "../model/tasks.js";
import { Mistake, readValue } from "../model/typing.js";
import { disarm, flag, guarded, panel, table } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {{ subject: string, text: string, who: string, until_unix_ms: number, taken: boolean }} Force
 * @typedef {{ subject: string, value: string, minutes: string }} Draft
 */

const ASK_EVERY_MS = 400;
const LENGTHS = { 1: "1 min", 10: "10 min", 60: "1 h", 480: "8 h", 1440: "24 h" };
const MOST_OFFERED = 30;
/** The copy knows each subject's span, and says so if a value lies beyond it. */
const ANY_NUMBER = { point: "", unit: "", min: -1e9, max: 1e9 };

/** @type {(line: Line, signal: AbortSignal) => () => unknown} */
export function forcesPage(line, signal) {
  let forces = /** @type {Force[] | undefined} */ (undefined);
  let interlocks = /** @type {Record<string, string>} */ ({});
  const draft = { subject: "", value: "", minutes: "10" };
  repeat(signal, ASK_EVERY_MS, async () => {
    forces = await line.get("/v1/forces");
    announce();
  });
  persist(signal, () => line.get("/v1/interlocks")).then((answer) => (interlocks = answer?.interlocks ?? {}));

  return () => {
    const rows = (forces ?? []).map((force) => row(line, force));
    const nothing = forces ? "Nothing is forced or bypassed." : "The forces are not known.";
    const list = table(["Subject", "Is", "By", "Until", "Left>", ""], rows, nothing);
    const doubt = flag(line.isLive || !line.hasBeenAsked ? "good" : "stale");
    return [panel("Force or bypass", null, form(line, draft, interlocks)), panel("Forces", doubt, h(".scroll", list))];
  };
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
    h("td.number", span(until_unix_ms - Date.now())),
    h("td", guarded(line, `release ${subject}`, "Release", release, onlyFor("operator"))),
  );
}

/** @type {(line: Line, draft: Draft, interlocks: Record<string, string>) => object} */
function form(line, draft, interlocks) {
  const [subject, allowed] = [draft.subject.trim(), onlyFor("engineer")];
  const isBypass = Object.hasOwn(interlocks, subject);
  /** @type {(name: keyof Draft, label: string) => object} */
  const field = (name, label) => ({
    ...allowed,
    "aria-label": label,
    placeholder: label,
    autocomplete: "off",
    oninput: (/** @type {{ target: HTMLInputElement }} */ { target }) => {
      draft[name] = target.value;
      disarm();
      announce();
    },
  });
  const offered = Object.entries(interlocks).filter(([name]) => name.includes(subject)).slice(0, MOST_OFFERED);
  const lengths = Object.entries(LENGTHS).map(([value, text]) => h("option", { value, selected: value === "10" }, `for ${text}`));
  const button = { disabled: !subject, ...allowed };
  return h(
    ".entry.force",
    h("input", { ...field("subject", "Sensor, actuator or interlock"), list: "interlocks" }),
    h("datalist", { id: "interlocks" }, offered.map(([value, condition]) => h("option", { value }, condition))),
    h("input", { ...field("value", "Value"), inputmode: "decimal", hidden: isBypass }),
    h("span.muted", isBypass && interlocks[subject]),
    h("select", field("minutes", "For how long"), lengths),
    guarded(line, "force", isBypass ? "Bypass" : "Force", () => impose(line, { ...draft, subject }, isBypass), button),
  );
}

/** @type {(line: Line, draft: Draft, isBypass: boolean) => void} */
function impose(line, { subject, value: typed, minutes }, isBypass) {
  try {
    const value = isBypass ? undefined : readValue(typed, ANY_NUMBER);
    const what = isBypass ? `Bypass ${subject}` : `Force ${subject} to ${value}`;
    ask(line, subject, what, "/v1/forces", { subject, value, duration_ms: Number(minutes) * 60_000 });
  } catch (error) {
    if (!(error instanceof Mistake)) throw error;
    refuse(line, subject, `“${typed}” for ${subject}`, error.message);
  }
}
