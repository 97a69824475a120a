// The pieces that every page shares. Each says what it means by shape or words, as well as colour.

import { h } from "../dom.js";
import { clamp, number, sentence, unit } from "../format.js";
import { PRIORITIES } from "../model/alarms.js";
import { receiptFor, unchanged, write } from "../model/orders.js";
import { announce } from "../model/tasks.js";

const SHAPES = { high: "M1 1h16v16H1z", medium: "M9 0.5 17.5 17H0.5z", low: "M9 0 18 9 9 18 0 9z" };
const RECEIPTS = {
  sending: "Sending…",
  saved: "✓ Saved",
  done: "✓ Done",
  unsaved: "Not saved",
  refused: "Refused",
  unknown: "Outcome unknown",
};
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

/** A live value with its unit. Any quality but good is spelled out beside it. */
export function value(live, field, { showsUnit = true } = {}) {
  const { value, quality } = live.reading(field.point);
  return h(
    "span.value",
    { class: quality, "data-point": field.point },
    h("b", number(value, field)),
    showsUnit && h("small", unit(field)),
    flag(quality),
  );
}

export const about = ({ description }) => description && h("small.about", { title: description }, description);

export const flag = (quality) => !["good", "pending"].includes(quality) && h("span.flag", quality);

export function receipt(line, subject) {
  const { state, detail } = receiptFor(line, subject) ?? {};
  return h(
    ".receipt",
    { class: state, role: "status" },
    state && [h("b", RECEIPTS[state]), " ", detail && sentence(detail)],
  );
}

const conditions = new WeakMap();

/** A box for a new value. It never shows the present one, so what is typed cannot pass for it. */
export function entry(line, field, { subject = field.point, disabled = false } = {}) {
  // What the operator saw on beginning to type must still hold, or two could overwrite each other unseen.
  const oninput = ({ target }) => {
    if (target.value === "") conditions.delete(target);
    else if (!conditions.has(target)) conditions.set(target, unchanged(line, field.point));
  };
  const onsubmit = async (event) => {
    event.preventDefault();
    const [box] = event.target.elements;
    const [value, condition] = [box.valueAsNumber, conditions.get(box)];
    event.target.reset();
    conditions.delete(box);
    write(line, subject, { [field.point]: value }, await condition);
  };
  const { point, min, max } = field;
  const placeholder = `${+min.toPrecision(4)} to ${+max.toPrecision(4)}`;
  const box = { type: "number", step: "any", required: true, min, max, placeholder, disabled, "aria-label": point };
  return h("form.entry", { key: point, oninput, onsubmit }, h("input", box), h("button", { disabled }, "Set"));
}

/** A button for something that moves the plant at once, and so asks for a second click. */
export function guarded(key, label, act, attributes = {}) {
  const armedFor = () => (armed.key === key ? Date.now() - armed.at : Infinity);
  const onclick = () => {
    if (armedFor() > CONFIRM_MS.until) armed = { key, at: Date.now() };
    else if (armedFor() >= CONFIRM_MS.from) {
      armed = {};
      act();
    }
    announce();
  };
  const isArmed = armedFor() <= CONFIRM_MS.until;
  return h("button", { ...attributes, class: isArmed && "armed", onclick }, isArmed ? "Confirm" : label);
}

/** One of a few, as a row of buttons. `options` pairs each value with its label. */
export function choice(options, chosen, choose) {
  const button = ([value, label]) => {
    const onclick = () => {
      choose(value);
      announce();
    };
    return h("button", { "aria-pressed": String(value === chosen), onclick }, label);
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
