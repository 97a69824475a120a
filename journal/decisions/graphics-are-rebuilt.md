# A graphic is rebuilt, and never served

The console holds a token, and a drawing may come from anyone. It must also work as Inkscape and draw.io save it.

| Option | |
|---|---|
| `<img>`, or a sandboxed frame | Safe, but the page cannot reach the elements to bind them |
| Filter the markup, and insert it | The filter's parser and the browser's must agree on every input |
| **Send a tree made of our own names** | Chosen. Tags and attributes are `&'static str` from our lists. The page's content policy is a second guard |

An earlier, unreleased version did that with twelve elements, and refused gradients, markers, clones and every draw.io label. What real files needed:

- **References.** Ids are replaced by digests, and each reference is written anew, so none can leave the drawing or shadow the page. Clones of clones are counted as a browser would draw them.
- **draw.io's labels** are HTML. The first plan was to use the fallback beside each, but that is cut short or is a picture, so a `{TAG}` would be lost. They are laid out as SVG text, with a guessed letter width.
- **Bindings without attributes,** which draw.io does not export: `{TAG}` in a text, and words in a label or an id.

The Inkscape test file was saved by Inkscape 1.2.2. No draw.io was at hand: its test file is written in the form of published exports, and binding by a cell's id has not been tried in the program itself.

A line keeps only the file's text, as it does a program's, and builds the tree for each request. A revision carries the old files and the new in 256 kB, so a line made with a larger drawing could never be revised. `check` therefore holds drawings to 96 KiB packed.

At first one slip in the line's file was echoed by every binding that rested on it. So a drawing is judged only once that file is sound, and an unknown block is named once.
