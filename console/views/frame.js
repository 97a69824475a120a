// What surrounds every page: where we are, what is in alarm, and whether any of it can be believed.

import { h } from "../dom.js";
import { count, timeOfDay, words } from "../format.js";
import { PRIORITIES, tally } from "../model/alarms.js";
import { signIn, signOut } from "../model/api.js";
import { outage, unwelcome } from "./outage.js";
import { receipts } from "./receipts.js";
import { alarmCounts, link } from "./widgets.js";

/** `tags` has the tag at which each of the line's pages was left. */
export function frame({ plant, line, page, tags }, body) {
  const tab = ([name, tag]) =>
    h("a", { href: link(line.name, name, ...(tag ? [tag] : [])), "aria-current": name === page && "page" }, words(name));
  const bar = h(
    "header.bar",
    h("a.brand", { href: "#/" }, h("img", { src: "icon.svg", alt: "" }), "Baton"),
    h("nav.crumbs", h("a", { href: "#/" }, "Plant"), line && h("b", line.name)),
    h("nav.tabs", line && Object.entries(tags).map(tab)),
    summary(line ? [line] : plant.lines),
    line && h("span.source", source(line)),
    h("span", plant.me.name === plant.me.role ? plant.me.name : `${plant.me.name} (${plant.me.role})`),
    h("a.sign-out", { href: "/", onclick: signOut }, "Sign out"),
    h("time", timeOfDay(Date.now())),
  );
  const banner = line ? outage(line) : plant.lines.every((line) => line.isTokenRefused) && unwelcome(plant.lines[0]);
  return h(".frame", bar, h("main", { key: `${line?.name} ${page}` }, banner, body), receipts());
}

/** It leads to the alarms of the line that has the worst. */
function summary(lines) {
  const total = tally(lines);
  const counts = alarmCounts(total);
  const isKnown = lines.every((line) => line.overview?.alarm_quality === "good");
  const quiet = !isKnown ? "Alarms not known" : !total.shelved && "No alarms";
  const kind = [...PRIORITIES, "shelved"].find((kind) => total[kind]);
  const worst = lines.length === 1 ? lines[0] : kind && lines.find((line) => tally([line])[kind]);
  const shelved = total.shelved > 0 && h("span", `${count(total.shelved)} shelved`);
  const unacknowledged = total.unacknowledged > 0 && h("b", `${count(total.unacknowledged)} unacknowledged`);
  const href = worst && link(worst.name, "alarms");
  return h("a.summary", { href }, counts.length ? counts : quiet, unacknowledged, shelved);
}

function source(line) {
  if (line.isLive) return `Live from copy ${line.source}`;
  return line.hasBeenAsked ? h("span.flag", "no live values") : "Connecting…";
}

export const notice = (text) => h("p.notice", text);

export const noSuchTag = (line, tag) => notice(`There is no such tag on this page of ${line.name}: ${tag}`);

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
