# I/O lists edit the line's file

Engineers keep I/O lists in spreadsheets, and had to type them again as TOML. The design is ported from the unshipped commit `2be540f5`. The new condition was that it cost a node nothing.

| Option | Verdict |
|---|---|
| The line's file names a CSV file | Two places to look for a tag, and a second syntax in every node and revision |
| **An import edits the TOML, through `toml_edit`** | Nodes never see CSV. Comments stay, and an edit is a one-line change |

A row is an entry and not a tag: spelling out `T{01..20}` would turn one unit into twenty on the way back. Missing rows remove nothing unless asked, since a filtered view is the usual thing to save.

## What the port changed

- The old reader took `27.648` in a sheet with semicolons for 27.648. That is how a German spreadsheet writes 27,648, a common raw range. A number that reads two ways now needs the sheet's own decimal mark.
- It chose the delimiter by the first line, and so refused a title. The delimiter is now the one under which the headings are found.
- The kettle's two sheets were saved in 130 ways. None was misread, but three ordinary ones were refused: an address as `1.4E+03`, and a column of remarks in each sheet.
  Refusing every unknown heading had seemed the safe choice. Now only a near miss of a missing heading is refused, and others get a warning.

## Descriptions

Kept beside the catalog, they had cost every copy and gateway 63 bytes a point. Now they are checked and dropped, and `baton get` reads them from the plant's file. They remain only as text of the revision, like comments.
The price is that the API, the console and OPC UA have none. The names of states were already in the catalog. `get` and `watch` show them after the number, which conditions in the file still use.

Not ported: names for the states of one's own points, and reading an actuator's position. The latter needs gateways to report positions and copies to keep them, which is a cost to every node.
