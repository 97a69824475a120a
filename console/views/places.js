// Keeps a list's rows in their places while somebody works in it, so that no click lands on a row
// that has just moved under the pointer.

const HOLD_MS = 5000;

/** @template {{ key: string }} Row */
export class Places {
  /** @type {Row[]} */
  #shown = [];
  #heldUntil = 0;

  #hold = () => {
    this.#heldUntil = performance.now() + HOLD_MS;
  };

  /** The attributes for the list's element. */
  listeners = { onpointermove: this.#hold, onpointerdown: this.#hold, onkeydown: this.#hold };

  /**
   * While the list is held, a new row goes to its end, and `gone` gives what stands in for one that has left.
   * @param {Row[]} rows
   * @param {(row: Row) => Row} gone
   * @returns {Row[]}
   */
  arrange(rows, gone) {
    const held = performance.now() < this.#heldUntil ? this.#shown : [];
    const places = new Map(held.map((row) => [row.key, gone(row)]));
    rows.forEach((row) => places.set(row.key, row));
    return (this.#shown = [...places.values()]);
  }
}
