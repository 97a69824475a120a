// Work that goes on for as long as a page is shown, and word to the page that it has news.

export const news = new EventTarget();

export const announce = () => news.dispatchEvent(new Event("change"));

export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

/** Does `work` again and again, with a pause between, until `signal` is aborted. */
export async function repeat(signal, pauseMs, work) {
  while (!signal.aborted) {
    await work();
    await sleep(pauseMs);
  }
}

/** Keeps asking until there is an answer. It gives `undefined` if the page is left first. */
export async function persist(signal, ask) {
  for (; !signal.aborted; await sleep(250)) {
    const answer = await ask();
    if (answer) return answer;
  }
}
