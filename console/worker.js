// Keeps the console's own files, so that the page can be reloaded after the copy that served it
// has died. It never touches a call of the API: old values must not pass for new ones.

const PATIENCE_MS = 1500;
/** Modules load one after another, so a frozen copy is waited for once, and not for each. */
const GIVEN_UP_MS = 5000;

let failedAt = -Infinity;

self.addEventListener("install", () => self.skipWaiting());
self.addEventListener("activate", (event) => event.waitUntil(self.clients.claim()));

// The page has loaded its files before we exist, so it tells us which they were.
self.addEventListener("message", (event) => {
  event.waitUntil(caches.open("console").then((cache) => cache.addAll(event.data)));
});

self.addEventListener("fetch", (event) => {
  if (event.request.destination) event.respondWith(freshOrKept(event.request));
});

async function freshOrKept(request) {
  const kept = await caches.match(request);
  if (!kept) return fetch(request);
  if (performance.now() - failedAt < GIVEN_UP_MS) return kept;
  try {
    return await fetch(request.url, { signal: AbortSignal.timeout(PATIENCE_MS) });
  } catch {
    failedAt = performance.now();
    return kept;
  }
}
