// What surrounds every page: where we are, what is in alarm, and whether any of it can be believed.

import { h } from "../dom.js";
import { count, timeOfDay, words } from "../format.js";
import { tally } from "../model/alarms.js";
import { signIn } from "../model/api.js";
import { outage } from "./outage.js";
import { alarmCounts, link } from "./widgets.js";

export function frame({ plant, line, page, pages }, body) {
  const tab = (name) => h("a", { href: link(line.name, name), "aria-current": name === page && "page" }, words(name));
  const bar = h(
    "header.bar",
    h("a.brand", { href: "#/" }, h("img", { src: "icon.svg", alt: "" }), "Baton"),
    h("nav.crumbs", h("a", { href: "#/" }, "Plant"), line && h("b", line.name)),
    h("nav.tabs", line && pages.map(tab)),
    summary(line ? [line] : plant.lines, line && link(line.name, "alarms")),
    line && h("span.source", source(line)),
    h("span", plant.me.name === plant.me.role ? plant.me.name : `${plant.me.name} (${plant.me.role})`),
    h("time", timeOfDay(Date.now())),
  );
  return h(".frame", bar, h("main", { key: `${line?.name} ${page}` }, line && outage(line), body));
}

function summary(lines, href) {
  const total = tally(lines);
  const counts = alarmCounts(total);
  const isKnown = lines.every((line) => line.overview?.alarm_quality === "good");
  const quiet = isKnown ? "No alarms" : "Alarms not known";
  const unacknowledged = total.unacknowledged > 0 && h("b", `${count(total.unacknowledged)} unacknowledged`);
  return h("a.summary", { href }, counts.length ? counts : quiet, unacknowledged);
}

function source(line) {
  if (line.source) return `Live from copy ${line.source}`;
  return line.hasBeenAsked ? h("span.flag", "no live values") : "Connecting…";
}

export const notice = (text) => h("p.notice", text);

export function signInForm(refusal) {
  const onsubmit = (event) => {
    event.preventDefault();
    signIn(event.target.elements[0].value);
    location.reload();
  };
  return h(
    "form.panel.sign-in",
    { onsubmit },
    h("h1", "Baton"),
    h(
      "p",
      refusal && h("b", `You are not signed in: ${refusal}. `),
      "Open a link from ",
      h("code", "baton console"),
      ", or enter a token from ",
      h("code", "baton token add"),
      ".",
    ),
    h("input", { type: "password", required: true, placeholder: "Token", "aria-label": "Token" }),
    h("button", "Sign in"),
  );
}
