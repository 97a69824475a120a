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
  children.forEach((wanted, at) => {
    const present = parent.childNodes[at];
    const node = fits(present, wanted) ? present : create(parent, wanted);
    update(node, wanted);
    if (!present) parent.append(node);
    else if (node !== present) present.replaceWith(node);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

// A new `key` gives a new element, so a value typed for one point is never sent to another.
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
