// The pieces that every page shares. Each says what it means by shape or words, as well as colour.

import { h } from "../dom.js";
import { clamp, unit } from "../format.js";
import { PRIORITIES } from "../model/alarms.js";
import { refuse, write } from "../model/orders.js";
import { motorCommandedBy } from "../model/outcomes.js";
import { onlyFor } from "../model/roles.js";
import { shown } from "../model/shown.js";
import { isStop, see } from "../model/sight.js";
import { announce } from "../model/tasks.js";
import { Mistake, Outdated, readAsMeant, valuesOf } from "../model/typing.js";

const SHAPES = { high: "M1 1h16v16H1z", medium: "M9 0.5 17.5 17H0.5z", low: "M9 0 18 9 9 18 0 9z" };
/** A second click must come within this, but a double click is too soon to count. */
const CONFIRM_MS = { from: 300, until: 5000 };

let armed = {};

export const link = (...parts) => `#/${parts.map(encodeURIComponent).join("/")}`;

/** A priority's shape, colour and number. An alarm's `state` makes it blink, or hollow. */
export function symbol(priority, state) {
  const label = h("text", { x: 9, y: priority === "medium" ? 15 : 13 }, PRIORITIES.indexOf(priority) + 1);
  const attributes = {
    class: `${priority} ${state ?? ""}`,
    viewBox: "0 0 18 18",
    role: "img",
    "aria-label": `${priority} priority`,
  };
  return h("svg.symbol", attributes, h("path", { d: SHAPES[priority] }), label);
}

export function alarmCounts(tally) {
  const standing = PRIORITIES.filter((priority) => tally[priority]);
  return standing.map((priority) => h("span.count", symbol(priority), tally[priority]));
}

/** A live value, with its unit and its marks. */
export const value = (live, field, options) => reading(live.reading(field.point), field, options);

/** The same for any reading. `before` is given the value that is shown, and `spell` its text. */
export function reading(marked, field, { showsUnit = true, before, spell = (text) => text } = {}) {
  const { value, text, quality, marks } = shown(marked, field);
  return h(
    "span.value",
    { class: quality, "data-point": field.point },
    before?.(value),
    h("b", spell(text, value)),
    showsUnit && field.unit !== undefined && h("small", unit(field)),
    marks.map(flag),
  );
}

export const flag = (quality) => !["good", "pending"].includes(quality) && h("span.flag", { "data-mark": quality }, quality);

/** Notes the field for which a box is being filled. The operator has decided by the first key, and then looks at the keyboard. */
export function noteTyping(box, field) {
  box.meant = box.value ? (box.meant ?? field) : undefined;
  // An undo would bring digits back without their meaning.
  box.onbeforeinput = (event) => {
    if (event.inputType.startsWith("history")) event.preventDefault();
  };
}

/** The value in a box. It throws a `Mistake` if there is none, or if a revision has given it another meaning. */
export function valueIn(box, field) {
  try {
    return readAsMeant(box.value, box.meant ?? field, field);
  } catch (error) {
    if (error instanceof Outdated) empty(box);
    throw error;
  }
}

/** Digits keep the meaning that they were typed with for as long as they stay in their box. */
function empty(box) {
  box.value = "";
  box.meant = undefined;
}

/** A box for a new value. It never shows the present one, and keeps what was typed until a copy has taken that. */
export function entry(line, live, field, { disabled = false } = {}) {
  const { point } = field;
  const key = `${line.name} ${point}`;
  const look = () => see(line, point, live, field);
  const onsubmit = async (event) => {
    event.preventDefault();
    const box = event.target.elements[0];
    const typed = box.value;
    try {
      const value = valueIn(box, field);
      if (motorCommandedBy(point) && value !== 0 && !isConfirmed(key)) return;
      const what = `${point} = ${field.choices?.[value] ?? `${value} ${unit(field)}`}`.trim();
      const sight = isStop(point, value) ? undefined : (box.sight ?? look());
      // Whatever comes of it, the receipt shows the operator how the point stands now.
      box.sight = undefined;
      if ((await write(line, what, { [point]: value }, sight)) && box.value === typed) empty(box);
    } catch (error) {
      if (!(error instanceof Mistake)) throw error;
      if (!box.value) box.sight = undefined;
      refuse(line, point, `“${typed}” for ${point}`, error.message);
    }
    // The next digit then begins a new value, and does not lengthen this one.
    if (box.value === typed) box.select();
  };
  const oninput = ({ target: box }) => {
    disarm();
    noteTyping(box, field);
    box.sight = box.value ? (box.sight ?? look()) : undefined;
  };
  const allowed = { disabled, ...onlyFor(field.role ?? "operator") };
  // A box of the type `number` drops a comma before we can see it.
  const box = { type: "text", inputmode: !field.choices && "decimal", autocomplete: "off", required: true };
  return h(
    "form.entry",
    { key, onsubmit, oninput },
    h("input", { ...box, ...allowed, placeholder: valuesOf(field), "aria-label": point }),
    h("button", { ...allowed, class: isArmed(key) && "armed" }, isArmed(key) ? "Confirm" : "Set"),
  );
}

/** A button for something that moves the plant at once, and so asks for a second click. `act` gets what `look` gave at the first. */
export function guarded(line, subject, label, act, attributes = {}, look) {
  const key = `${line.name} ${subject}`;
  const onclick = () => {
    const sight = isArmed(key) ? armed.sight : look?.();
    if (isConfirmed(key)) act(sight);
    else armed.sight = sight;
  };
  return h("button", { ...attributes, class: isArmed(key) && "armed", onclick }, isArmed(key) ? "Confirm" : label);
}

const isArmed = (key) => armed.key === key && Date.now() - armed.at <= CONFIRM_MS.until;

/** Counts a click, and says whether it is the second. */
function isConfirmed(key) {
  announce();
  if (!isArmed(key)) armed = { key, at: Date.now() };
  if (Date.now() - armed.at < CONFIRM_MS.from) return false;
  disarm();
  return true;
}

export function disarm() {
  armed = {};
}

/** One of a few, as a row of buttons. `options` pairs each value with its label. */
export function choice(options, chosen, choose, attributes = {}) {
  const button = ([value, label]) => {
    const onclick = () => {
      choose(value);
      announce();
    };
    return h("button", { ...attributes, "aria-pressed": String(value === chosen), onclick }, label);
  };
  return h(".choice", options.map(button));
}

export function searchBox(label, text, search) {
  const oninput = (event) => {
    search(event.target.value);
    announce();
  };
  return h("input.search", { type: "search", placeholder: label, "aria-label": label, value: text, oninput });
}

export const meter = (share, attributes = {}) =>
  h(".meter", attributes, h("i", { style: `width:${100 * clamp(share, 0, 1)}%` }));

export const figure = (label, text, note, kind) =>
  h(".figure", { class: kind }, h("label", label), h("b", text), h("small", note));

export function panel(title, tools, ...body) {
  return h("section.panel", { "aria-label": title }, h("header", h("h2", title), tools), body);
}

/** A heading that ends in `>` is of a column of numbers. */
export function table(headings, rows, whenEmpty) {
  const heading = (text) => h("th", { class: text.endsWith(">") && "number" }, text.replace(/>$/, ""));
  const nothing = h("tr", h("td.empty", { colspan: headings.length }, whenEmpty));
  return h("table", h("thead", h("tr", headings.map(heading))), h("tbody", rows.length ? rows : nothing));
}
