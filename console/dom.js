// Views are functions from the present state to a tree of plain objects. `draw` makes the page
// match that tree and touches only what differs, so typing and scrolling go on undisturbed.
// Text only ever becomes a text node, so nothing that a copy says can run as markup.

const SVG = "http://www.w3.org/2000/svg";

/** An element: `h("td.number", { title: "…" }, …children)`. The attributes may be left out. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const isAttributes = children[0]?.constructor === Object && !children[0].tag;
  const attributes = isAttributes ? { ...children.shift() } : {};
  attributes.class = [...classes, attributes.class].filter(Boolean).join(" ") || null;
  return { tag: tag || "div", attributes, children: children.flat(Infinity) };
}

export function draw(parent, children) {
  const keys = new Set(children.map(keyOf));
  const staying = new Map([...parent.children].map((node) => [keyOf(node.drawn), node]).filter(([key]) => key != null && keys.has(key)));
  children.forEach((wanted, at) => {
    const kept = staying.get(keyOf(wanted));
    // To move an element would take its focus, so those that go make way for it.
    while (kept && keyOf(parent.childNodes[at].drawn) != null && !keys.has(keyOf(parent.childNodes[at].drawn))) parent.childNodes[at].remove();
    const present = parent.childNodes[at];
    const node = [present, kept].find((it) => fits(it, wanted)) ?? create(parent, wanted);
    staying.delete(keyOf(wanted));
    update(node, wanted);
    if (!present) parent.append(node);
    else if (node !== present && staying.has(keyOf(present.drawn))) present.before(node);
    else if (node !== present) present.replaceWith(node);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

const keyOf = (wanted) => wanted?.attributes?.key;

// An element follows its `key`, and a new one gives a new element. So what is typed for one point stays, and is never sent to another.
function fits(node, wanted) {
  return node && node.drawn?.tag === wanted?.tag && node.drawn?.attributes.key === wanted?.attributes?.key;
}

function create(parent, wanted) {
  if (!wanted?.tag) return document.createTextNode("");
  return document.createElementNS(wanted.tag === "svg" ? SVG : parent.namespaceURI, wanted.tag);
}

function update(node, wanted) {
  if (!wanted?.tag) {
    const text = String(wanted === false ? "" : (wanted ?? ""));
    if (node.data !== text) node.data = text;
    return;
  }
  const before = node.drawn?.attributes ?? {};
  for (const name in { ...before, ...wanted.attributes }) {
    if (before[name] !== wanted.attributes[name]) set(node, name, wanted.attributes[name]);
  }
  node.drawn = wanted;
  draw(node, wanted.children);
}

function set(node, name, value) {
  if (name.startsWith("on")) node[name] = value;
  else if (name === "style") node.style.cssText = value ?? "";
  else if (value == null || value === false) node.removeAttribute(name);
  else node.setAttribute(name, value);
}

/** Has the browser save this text as a file. */
export function saveFile(download, text, type) {
  const href = URL.createObjectURL(new Blob([text], { type }));
  Object.assign(document.createElement("a"), { href, download }).click();
  URL.revokeObjectURL(href);
}
