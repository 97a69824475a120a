// A unit's formulas, and the form in which an engineer changes one.

import { h } from "../dom.js";
import { number as digits, unit as unitOf } from "../format.js";
import { ask } from "../model/orders.js";
import { onlyFor } from "../model/roles.js";
import { meantIn } from "../model/sight.js";
import { announce } from "../model/tasks.js";
import { box, typedIn } from "./amounts.js";
import { disarm, guarded, panel, table } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {{ name: string, parameters: import("./amounts.js").Quantity[] }} Recipe
 * @typedef {{ unit: string, recipe: string, name: string, version: number, who: string, amounts: Record<string, number>,
 *   as: Record<string, string>, unfit?: string }} Formula
 * @typedef {{ edited?: { recipe: string, formula?: Formula } }} Chosen
 */

/** @param {Line} line @param {string} unit @param {Recipe[]} recipes @param {Formula[]} formulas @param {Chosen} chosen */
export function formulasPanel(line, unit, recipes, formulas, chosen) {
  /** @type {(label: string, recipe: string, formula?: Formula) => object} */
  const opener = (label, recipe, formula) => {
    const onclick = () => {
      chosen.edited = { recipe, formula };
      announce();
    };
    return h("button", { onclick, ...onlyFor("engineer") }, label);
  };
  const rows = formulas.map((formula) => {
    const { recipe, name, version, who, amounts, as, unfit } = formula;
    const figures = Object.entries(amounts).map(([parameter, amount]) =>
      h("span.figure-of-step", h("small", `${parameter} `), `${digits(amount)} ${as[parameter]}`),
    );
    const body = { unit, recipe, name, change: "remove", if_version: version };
    const remove = () => ask(line, `formula ${unit}`, `Remove formula ${name}`, "/v1/formulas", body);
    const remover = guarded(line, `remove ${unit} ${recipe} ${name} ${version}`, "Remove", remove, onlyFor("engineer"), undefined);
    const actions = h(".actions", opener("Change", recipe, formula), remover);
    const cells = [h("td", recipe), h("td", name), h("td", version), h("td", who), h("td.text", figures, unfit && h("b", `Unfit: ${unfit}`))];
    return h("tr", { key: `${recipe} ${name}`, "data-formula": name }, cells, h("td", actions));
  });
  const recipe = recipes.find(({ name }) => name === chosen.edited?.recipe);
  // The form keeps the formula as it was opened, and what has been typed over that.
  const formula = chosen.edited?.formula;
  const saved = formulas.find((it) => it.recipe === recipe?.name && it.name === formula?.name);
  const news = saved ? `${saved.who} has changed ${saved.name} meanwhile. Click Change to begin from that.` : "It has been removed meanwhile.";
  return panel(
    "Formulas",
    h(".actions", recipes.map(({ name }) => opener(`New formula of ${name}`, name))),
    saved?.version !== formula?.version && h(".waiting", { role: "alert" }, news),
    recipe && editor(line, unit, recipe, formula, chosen),
    h(".scroll", table(["Recipe", "Formula", "Version", "By", "Amounts", ""], rows, "There is no formula.")),
  );
}

/** @param {Line} line @param {string} unit @param {Recipe} recipe @param {Formula | undefined} formula @param {Chosen} chosen */
function editor(line, unit, recipe, formula, chosen) {
  const key = `${unit} ${recipe.name} ${formula?.name} ${formula?.version}`;
  const save = async () => {
    const form = /** @type {HTMLFormElement} */ (document.querySelector("form.formula"));
    const inputs = [...form.querySelectorAll("input")];
    const name = inputs[0].value.trim();
    const given = recipe.parameters.filter((it) => inputs.some((input) => input.name === it.name && input.value.trim()));
    const amounts = typedIn(line, unit, form, given);
    if (!amounts) return;
    const as = meantIn(line, Object.fromEntries(given.map((it) => [it.name, it.unit])));
    const body = { unit, recipe: recipe.name, name, change: "replace", if_version: name === formula?.name ? formula.version : 0, amounts, as };
    if (await ask(line, `formula ${unit}`, `Formula ${name}`, "/v1/formulas", body)) chosen.edited = undefined;
  };
  const boxes = recipe.parameters.map((it) => {
    // An amount that a revision has given another unit must be typed again.
    const initial = !it.unit || formula?.as[it.name] === it.unit ? formula?.amounts[it.name] : undefined;
    return h("label", { key: it.name }, `${it.name} `, box({ ...it, initial }), " ", unitOf(it));
  });
  const onsubmit = (/** @type {Event} */ event) => event.preventDefault();
  return h(
    "form.formula",
    { key, onsubmit, oninput: disarm },
    h("label", "Name ", h("input", { type: "text", maxlength: 32, value: formula?.name, "aria-label": "Formula's name" })),
    boxes,
    h("span.muted", "An empty box gives the recipe's amount."),
    guarded(line, key, "Save", save, { type: "button", ...onlyFor("engineer") }, undefined),
  );
}
