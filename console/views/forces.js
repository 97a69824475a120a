// The sensors and actuators that are forced and the interlocks that are bypassed, and a way to add one.

import { h } from "../dom.js";
import { plain, sentence, span, unit, words } from "../format.js";
import { actuatorsOf } from "../model/line.js";
import { Live } from "../model/live.js";
import { force, release } from "../model/orders.js";
import { announce, persist } from "../model/tasks.js";
import { guarded, link, panel, receipt, table, value } from "./widgets.js";

const LENGTHS_MIN = [1, 10, 60, 480, 1440];
const MOST_SUGGESTIONS = 20;

export function forcesPage(line, signal) {
  const live = new Live(line, signal);
  const draft = { name: "", value: "", minutes: 10 };
  let subjects = new Map();
  Promise.all([persist(signal, () => line.catalog()), persist(signal, () => line.get("/v1/interlocks"))]).then(
    ([catalog, interlocks]) => {
      if (!catalog || !interlocks) return;
      const sensors = catalog.points.filter(({ kind }) => kind === "measured");
      subjects = new Map([...actuatorsOf(catalog), ...interlocks, ...sensors].map((it) => [it.name, it]));
      announce();
    },
  );

  return () => {
    const chosen = subjects.get(draft.name);
    live.want(chosen && !chosen.condition ? [chosen.name] : []);
    const nothing = line.source ? "Nothing is forced or bypassed." : "The forces are not known.";
    const rows = line.forces.map((it) => row(line, it));
    return h(
      ".stack",
      panel("Forces and bypasses", null, table(["Tag", "Kind", "What", "Left>", "Who", ""], rows, nothing)),
      panel("Force or bypass", null, form(line, live, subjects, draft), receipt(line, "forces")),
    );
  };
}

/** A note of each force on one of these tags, or on one of their interlocks. */
export function forcesOn(line, tags) {
  const note = (it) =>
    h(
      "a.forced-note",
      { href: link(line.name, "forces") },
      h("b", it.name),
      ` ${what(it)}, for another ${span(it.left_ms)}`,
    );
  return h("div", line.forces.filter(({ name }) => tags.includes(name.split(".")[0])).map(note));
}

const what = (it) => (it.condition ? `bypassed: ${it.condition}` : `forced to ${plain(it.value)} ${unit(it)}`.trim());

function row(line, it) {
  return h(
    "tr",
    { key: it.name, "data-force": it.name },
    h("td", h("b", it.name)),
    h("td", words(it.kind)),
    h("td.text", sentence(what(it)), !it.taken && h("small", "Control has yet to take it")),
    h("td.number", span(it.left_ms)),
    h("td", it.who ?? "–"),
    h(
      "td",
      guarded(`release ${it.name}`, "Release", () => release(line, it.name)),
    ),
  );
}

function form(line, live, subjects, draft) {
  const note = (key) => (event) => {
    draft[key] = event.target.value.trim();
    announce();
  };
  const chosen = subjects.get(draft.name);
  const isBypass = Boolean(chosen?.condition);
  const send = () => force(line, draft.name, isBypass ? undefined : Number(draft.value), draft.minutes * 60_000);
  const length = (minutes) =>
    h("option", { value: minutes, selected: minutes === 10 }, minutes < 60 ? `${minutes} min` : `${minutes / 60} h`);
  const range = chosen && !isBypass && `${plain(chosen.min)} to ${plain(chosen.max)} ${unit(chosen)}`;
  const label = "Sensor, actuator or interlock";
  return h(
    ".force-form",
    h("input.search", { list: "subjects", placeholder: label, "aria-label": label, oninput: note("name") }),
    h("datalist", { id: "subjects" }, suggestions(subjects, draft.name.toUpperCase())),
    h("input", {
      type: "number",
      step: "any",
      disabled: isBypass,
      placeholder: range || "Value",
      "aria-label": "Value",
      oninput: note("value"),
    }),
    h("select", { "aria-label": "For", onchange: note("minutes") }, LENGTHS_MIN.map(length)),
    // Whatever is changed after the first click needs a first click again.
    guarded(JSON.stringify(draft), isBypass ? "Bypass" : "Force", send, {
      disabled: !chosen || (!isBypass && draft.value === ""),
    }),
    h("span", chosen && (chosen.condition ?? ["Now ", value(live, { ...chosen, point: chosen.name })])),
  );
}

function suggestions(subjects, text) {
  const found = [];
  for (const { name, condition } of text ? subjects.values() : []) {
    if (name.toUpperCase().includes(text)) found.push(h("option", { value: name }, condition));
    if (found.length === MOST_SUGGESTIONS) break;
  }
  return found;
}
