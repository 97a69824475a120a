# Descriptions, a schema, spreadsheets and graphics

Four things that a control engineer looked for and did not find. None may reach control, so none is in the fingerprint.

## Labels are a last pass

Descriptions and the names of states could have been fields of each family of points. That would cost every family, and every place that declares a point would have to name them. They are instead a sorted list of id ranges beside the catalog, made after everything else
has its id, with each text and each list of names kept once. With 50,000 sensors that each had 41 characters of their own, a copy's anonymous memory went from 4.3 to 7.4 MB, and a gateway's from 4.5 to 7.7. That is 63 bytes a point, and a family costs one point's worth.
The adapters keep the API's list, in which each point has grown by 48 bytes.

Values stay numbers in the API. Clients already parse them, and some values have no name. The catalog gives the names.

## The schema comes from Serde

`schemars` and `utoipa` do not know `toml::Spanned`, so most fields would have needed an attribute that repeats their type. The macro that declares the file's tables gives each a `Shape` instead, and asks Serde itself for keys and words, so a rename
cannot be missed. A new type without a shape does not compile. The test gives Python's `jsonschema` every example, and then each of their keys misspelt. The schema has no text for an editor to show on hovering.

## A spreadsheet edits the file

The other way was to let the line's file name a CSV file, and read both. Then there are two places to look for a tag, and mistakes in two syntaxes at every node. So an import edits the TOML, through `toml_edit`, and nodes never see CSV.
A row is an entry and not a tag: spelling out `T{01..20}` would turn one unit into twenty on the way back. Rows that are missing remove nothing unless asked, since a filtered view is the usual thing to save.

On 50,000 rows an export took 0.4 s, and an import that changed every one 1.3 s, on a shared machine.

## A graphic is rebuilt, and never served

| Option | Why not |
|---|---|
| `<img>`, or a sandboxed frame | Safe, but the page cannot reach the elements to bind them |
| Filter the markup, and insert it | The filter's parser and the browser's must agree on every input |
| **Parse it at `check`, and send a tree made of our own names** | Chosen. It costs gradients, clones and images |

Tags and attributes' names are `&'static str` from our lists, so the type cannot hold one from the file. The parser does not recurse and expands no entities. The console's content policy is a second guard. `id` is dropped, since it can shadow the page's own elements.
What would change the picture is refused and not dropped, so that nobody finds a device missing from the screen.

The first screenshots showed that the outline of a chosen device hid the one that marks it stale. Doubt now wins.
