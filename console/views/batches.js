// One unit's batch: where it stands, what it asks, and its record. All but the live values comes from what is saved.

import { h, saveFile } from "../dom.js";
import { plain, sentence, timeOfDay, unit as unitOf } from "../format.js";
import { Live } from "../model/live.js";
import { orderBatch } from "../model/orders.js";
import { announce, repeat } from "../model/tasks.js";
import { notice } from "./frame.js";
import { choice, guarded, link, panel, receipt, symbol, table, value } from "./widgets.js";

const ASK_EVERY_MS = 400;
const ENDED = ["stopped", "aborted", "complete"];
/** The states in which each order can be given. */
const ORDERS = {
  hold: ["running", "restarting"],
  restart: ["held"],
  stop: ["running", "holding", "held", "restarting"],
  abort: ["running", "holding", "held", "restarting", "stopping"],
};

export function batchesPage(line, signal) {
  const live = new Live(line, signal);
  /** The recipe that is chosen, and the earlier batch, if one is. */
  const chosen = { recipe: null, number: null };
  let units, shown, record;
  repeat(signal, ASK_EVERY_MS, async () => {
    units = (await line.get("/v1/batches")) ?? units;
    const { unit, batches } = units?.find(({ unit }) => unit === shown) ?? units?.[0] ?? {};
    const number = chosen.number ?? batches?.[0]?.number;
    if (number) record = (await line.get(`/v1/batches/${encodeURIComponent(unit)}/${number}`)) ?? record;
    announce();
  });

  return (tag) => {
    if (!units?.length) return notice(units ? "This line makes no batches." : "Waiting for a copy that has caught up…");
    const unit = units.find(({ unit }) => unit === tag) ?? units[0];
    if (shown !== unit.unit) [shown, chosen.number] = [unit.unit, null];
    const [batch] = unit.batches;
    const tab = ({ unit: name, batches: [its] }) =>
      h(
        "a",
        { href: link(line.name, "batches", name), "aria-current": name === shown && "true" },
        (its?.why || its?.questions.length > 0) && symbol("medium"),
        name,
      );
    const isFree = !batch || ENDED.includes(batch.state);
    return [
      h("nav.units", h("h2", "Unit"), units.map(tab)),
      isFree && starter(line, unit, chosen),
      h(".batches", batch && progress(line, live, unit), record?.unit === shown && recordPanel(line, record, chosen)),
    ];
  };
}

function starter(line, { unit, recipes, batches }, chosen) {
  const recipe = recipes.find(({ name }) => name === chosen.recipe) ?? recipes[0];
  if (!recipe) return notice(`${unit} has no recipes.`);
  const number = (batches[0]?.number ?? 0) + 1;
  const box = ({ name, min, max, initial, ...field }) =>
    h("label", `${name} `, h("input", { type: "number", step: "any", required: true, name, min, max, value: initial }), " ", unitOf(field));
  const start = () => {
    const form = document.querySelector("form.recipe");
    if (!form.reportValidity()) return;
    const parameters = Object.fromEntries(recipe.parameters.map(({ name }) => [name, form.elements.namedItem(name).valueAsNumber]));
    chosen.number = null;
    orderBatch(line, unit, number, { order: "start", recipe: recipe.name, parameters });
  };
  const key = `${unit} ${recipe.name} ${number}`;
  return panel(
    `Start batch ${number}`,
    choice(recipes.map(({ name }) => [name, name]), recipe.name, (name) => (chosen.recipe = name)),
    h(
      "form.recipe",
      { key, onsubmit: (event) => event.preventDefault() },
      recipe.parameters.map(box),
      guarded(key, "Start", start, { type: "button" }),
    ),
    batches.length === 0 && receipt(line, unit),
  );
}

function progress(line, live, { unit, batches: [batch], live_state }) {
  const { number, recipe, state, why, steps, questions } = batch;
  const isActive = ({ state }) => state !== "idle" && !ENDED.includes(state);
  live.want(steps.filter(isActive).flatMap(({ phase, outputs }) => Object.keys(outputs).map((name) => `${phase}.${name}`)));
  const button = ([order, states]) => {
    const body = order === "restart" ? { order, line: batch.line } : { order };
    const give = () => orderBatch(line, unit, number, body);
    const disabled = !states.includes(state);
    // To hold can do no harm, and may be urgent.
    return order === "hold"
      ? h("button", { disabled, onclick: give }, "Hold")
      : guarded(`${unit} ${number} ${JSON.stringify(body)}`, sentence(order), give, { disabled });
  };
  const figures = (values, show) =>
    Object.entries(values).map(([name, saved]) => h("span.figure-of-step", h("small", `${name} `), show(name, saved)));
  const row = (step) => {
    const reported = (name, saved) =>
      isActive(step) ? value(live, { point: `${step.phase}.${name}`, min: -Infinity, max: Infinity }) : plain(saved);
    return h(
      "tr",
      { "aria-current": isActive(step) && "true", class: step.state === "idle" && "muted", "data-step": step.name },
      h("td", step.name),
      h("td", step.state),
      h("td", step.began_ms && timeOfDay(step.began_ms)),
      h("td", figures(step.inputs, (_, saved) => plain(saved))),
      h("td", figures(step.outputs, reported)),
    );
  };
  const doubt = live_state && live_state !== state && h("span.muted", `control shows ${live_state}`);
  return panel(
    `Batch ${number} of ${recipe ?? "a lost recipe"}`,
    [doubt, h("b.batch-state", sentence(state)), h(".actions", Object.entries(ORDERS).map(button))],
    why && h(".waiting", { role: "alert" }, symbol("medium"), `Held because ${why}.`),
    questions.map((it) => question(line, unit, number, it)),
    h(".scroll", table(["Step", "State", "Began", "Asked", "Reported"], steps.map(row), "No step has begun.")),
    receipt(line, unit),
  );
}

/** A question that is asked anew gets a new box, so what was typed for one never answers another. */
function question(line, unit, number, { line: asked, step, text, min, max }) {
  const onsubmit = (event) => {
    event.preventDefault();
    orderBatch(line, unit, number, { order: "answer", line: asked, value: event.target.elements[0].valueAsNumber });
  };
  const box = { type: "number", step: "any", required: true, min, max, placeholder: `${min} to ${max}`, "aria-label": text };
  return h("form.waiting", { key: asked, onsubmit }, symbol("medium"), h("b", step), text, h("input", box), h("button", "Answer"));
}

function recordPanel(line, record, chosen) {
  const { unit, batch, lines, is_whole } = record;
  const kept = line.batchUnits.find((it) => it.unit === unit)?.batches ?? [];
  const option = ({ number, state }) => h("option", { value: number, selected: number === chosen.number }, `${number}, ${state}`);
  const onchange = ({ target }) => (chosen.number = Number(target.value) || null);
  const save = () => saveFile(`${line.name}-${unit}-${batch.number}.json`, JSON.stringify(record, null, 2), "application/json");
  const row = ({ unix_ms, kind, step, name, value, text, by }) =>
    h(
      "tr",
      h("td", unix_ms && timeOfDay(unix_ms)),
      h("td", step),
      h("td.text", [kind, name, value === null ? null : plain(value), text].filter(Boolean).join(" ")),
      h("td", by),
    );
  return panel(
    `Record of batch ${batch.number}`,
    [
      !is_whole && h("span.flag", "its first lines are overwritten"),
      h("select", { "aria-label": "Batch", onchange }, h("option", { value: "" }, "The latest"), kept.map(option)),
      h("button", { onclick: save }, "Export"),
    ],
    h(".scroll", table(["Time", "Step", "What", "By"], lines.toReversed().map(row))),
  );
}
