// Signs in, shows the page that the address names, and redraws it when there is news.

import { draw } from "./dom.js";
import { hasToken, signInWithCode } from "./model/api.js";
import { isHornOn, keepHorn } from "./model/horn.js";
import { openPlant, survey } from "./model/plant.js";
import { announce, news, sleep } from "./model/tasks.js";
import { alarmsPage } from "./views/alarms.js";
import { batchesPage } from "./views/batches.js";
import { forcesPage } from "./views/forces.js";
import { frame, isWaiting, notice, signInForm } from "./views/frame.js";
import { graphicsPage } from "./views/graphics.js";
import { linePage } from "./views/line.js";
import { loopsPage } from "./views/loops.js";
import { plantAlarmsPage } from "./views/plant-alarms.js";
import { plantPage } from "./views/plant.js";
import { pointsPage } from "./views/points.js";
import { programsPage } from "./views/programs.js";
import { recordsPage } from "./views/records.js";
import { disarm, link } from "./views/widgets.js";

/**
 * A page takes its line, a signal that ends its work, and an object in which to keep what the operator has chosen.
 * It returns the function that draws it. After a revision it is opened again, with the same object.
 */
const PAGES = { redundancy: linePage, graphics: graphicsPage, loops: loopsPage, points: pointsPage, alarms: alarmsPage, records: recordsPage, forces: forcesPage, programs: programsPage, batches: batchesPage };
/** Ages and trends move on even when there is no news. */
const REDRAW_EVERY_MS = 500;

let view = () => notice("Connecting…");
let visit = { place: null, isOutdated: () => false, end: new AbortController() };
let isDrawPending = false;
/** For each line, the tag at which each of its pages was left. */
const lastTags = new Map();

function redraw() {
  if (isDrawPending) return;
  isDrawPending = true;
  requestAnimationFrame(() => {
    isDrawPending = false;
    draw(document.getElementById("console"), [view()]);
  });
}

/** The address is `#/LINE/PAGE/TAG`, with no line for the plant. A change of tag alone keeps the page, and so its trends. */
function route() {
  const [, name, page, tag] = location.hash.split("/").map(decoded);
  return { name, page: Object.hasOwn(PAGES, page) ? page : "redundancy", tag };
}

function decoded(part) {
  try {
    return decodeURIComponent(part);
  } catch {
    return part;
  }
}

function show(plant) {
  const { name, page, tag } = route();
  const tags = lastTags.get(name) ?? Object.fromEntries(Object.keys(PAGES).map((page) => [page, undefined]));
  lastTags.set(name, Object.assign(tags, { [page]: tag }));
  disarm();
  const line = plant.lines.find((line) => line.name === name);
  const place = `${line?.name} ${page}`;
  if (place !== visit.place || visit.isOutdated()) {
    visit.end.abort();
    const [edition, lines] = [line?.edition, plant.lines];
    const { chosen = {}, drawn } = place === visit.place ? visit : {};
    const isOutdated = () => line?.edition !== edition || plant.lines !== lines;
    visit = { place, line, chosen, drawn, isOutdated, end: new AbortController() };
    const { signal } = visit.end;
    lines.forEach((other) => other !== line && other.forgetCatalog());
    line?.follow(signal);
    const open = line ? PAGES[page] : page === "alarms" ? plantAlarmsPage : plantPage;
    const body = open(line ?? lines, signal, chosen);
    const unknown = () => !line && route().name && notice(`There is no such line: ${route().name}`);
    view = () => frame({ plant, line, page, tags }, [unknown(), latest(body, route().tag)]);
    document.title = `${line?.name ?? "Plant"} · Baton`;
  }
  announce();
}

/** Until a page that was opened again can be drawn, the old one stays, with its values stale, so that typing goes on. */
function latest(body, tag) {
  const content = body(tag);
  if (isWaiting(content)) return visit.drawn?.(tag) ?? content;
  visit.drawn = body;
  return content;
}

/** The horn is for every line, whichever is shown. */
function listenToOtherLines() {
  if (!visit.line || visit.isSurveying || !isHornOn()) return;
  visit.isSurveying = true;
  survey(plant.lines.filter((line) => line !== visit.line), visit.end.signal);
}

const codeInAddress = () => new URLSearchParams(location.hash.slice(1)).get("code");

async function connect() {
  let refusal = null;
  const code = codeInAddress();
  if (code) {
    history.replaceState(null, "", "/");
    await signInWithCode(code).catch((error) => (refusal = error.message));
  }
  while (hasToken()) {
    try {
      return await openPlant();
    } catch (error) {
      if (error.status === 401) {
        refusal = /expired|layout/.test(error.message) ? error.message : "that token is not accepted";
        break;
      }
      view = () => notice(`No copy answers: ${error.message}. Still trying…`);
      await sleep(1000);
    }
  }
  view = () => signInForm(refusal);
}

async function keepFiles() {
  const files = performance.getEntriesByType("resource").map(({ name }) => name);
  const ours = files.filter((name) => /\.(js|css)$/.test(name));
  await navigator.serviceWorker.register("worker.js");
  (await navigator.serviceWorker.ready).active.postMessage(["/", "/icon.svg", ...ours]);
}

news.addEventListener("change", redraw);
// A key that is held down would click again and again, and so confirm its own order.
addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && event.preventDefault());
setInterval(redraw, REDRAW_EVERY_MS);
// Some browsers allow no worker, and then only a reload needs the copy that served the page.
keepFiles().catch(() => {});
const plant = await connect();
addEventListener("hashchange", () => (codeInAddress() ? location.reload() : plant && show(plant)));
news.addEventListener("change", () => visit.isOutdated() && show(plant));
if (plant?.lines.length === 1 && !location.hash) history.replaceState(null, "", link(plant.lines[0].name));
news.addEventListener("change", listenToOtherLines);
if (plant) keepHorn(plant);
if (plant) show(plant);
