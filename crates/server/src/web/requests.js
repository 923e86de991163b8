// Requests to the HTTP API. They end with the view that made them.

const TOKEN_KEY = "deltastore-token";
/** A node answers within 10 seconds, if only with an error. */
const REQUEST_TIMEOUT_MS = 15_000;
/** The largest page of the API. */
export const PAGE_LENGTH_MAX = 10_000;
/** A browser opens six connections to a node, and details must leave some to the user's actions. */
const DETAIL_REQUEST_COUNT_MAX = 3;

let viewController = new AbortController();
/** The last request of each queue of details. */
const detailQueues = Array(DETAIL_REQUEST_COUNT_MAX).fill(Promise.resolve());

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** Ends the pending requests with an `AbortError`, and returns the signal of the next call. */
export function cancelRequests() {
  viewController.abort();
  viewController = new AbortController();
  return viewController.signal;
}

export function buildUrl(resource, path, query = {}) {
  const segments = path === null ? [] : path.split("/");
  // The browser would resolve these, and so request another resource.
  if (segments.some((segment) => segment === "." || segment === "..")) {
    throw Object.assign(new Error(`path=${path} contains a "." or ".." segment`), { code: "invalid_path" });
  }
  const target = ["/v1", resource, ...segments.map(encodeURIComponent)].join("/");
  return `${target}?${new URLSearchParams(Object.entries(query).filter(([, value]) => value))}`;
}

/** Returns the response and its body. It fails if no byte arrives for `REQUEST_TIMEOUT_MS`. With `expectsText`, a body ends at its first NUL. */
async function fetchBody(url, expectsText) {
  const [viewSignal, timeoutController, chunks] = [viewController.signal, new AbortController(), []];
  let timer;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => timeoutController.abort(), REQUEST_TIMEOUT_MS);
  };
  try {
    restartTimer();
    const signal = AbortSignal.any([viewSignal, timeoutController.signal]);
    const response = await fetch(url, { headers: { Authorization: `Bearer ${getToken()}` }, cache: "no-store", signal });
    const reader = response.body.getReader();
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      chunks.push(chunk.value);
      restartTimer();
      if (expectsText && chunk.value.includes(0)) await reader.cancel();
    }
    // This type keeps a browser from rendering the content as a page.
    return [response, new Blob(chunks, { type: "application/octet-stream" })];
  } catch (cause) {
    viewSignal.throwIfAborted();
    throw new Error(`The node at ${location.host} does not answer. Try again, or open another node's page.`, { cause });
  } finally {
    clearTimeout(timer);
  }
}

/** Sends `GET /v1/{resource}/{path}`, and throws an Error with a `code` unless it succeeds. */
async function requestBody(readBody, ...request) {
  const viewSignal = viewController.signal;
  const [response, blob] = await fetchBody(buildUrl(...request), readBody === decodeText);
  const body = await (response.ok ? readBody(blob) : parseJson(blob).catch(() => ({ message: `status=${response.status}` })));
  viewSignal.throwIfAborted();
  if (response.ok) return body;
  const error = Object.assign(new Error(body.message), { code: body.error });
  if (response.status === 401) dispatchEvent(new CustomEvent("unauthenticated", { detail: error }));
  throw error;
}

const parseJson = async (blob) => JSON.parse(await blob.text());
const utf8Decoder = new TextDecoder("utf-8", { ignoreBOM: true, fatal: true });
const escapeByte = (byte) => String.fromCharCode(byte < 0x80 ? byte : 0xdc00 + byte);

/** Decodes `bytes` without loss: in a line that is not UTF-8, each byte above ASCII becomes U+DC80 to U+DCFF. */
function decodeLines(bytes) {
  try {
    return utf8Decoder.decode(bytes);
  } catch {
    const lines = [];
    for (let start = 0, end; start < bytes.length; start = end) {
      end = bytes.indexOf(0x0a, start) + 1 || bytes.length;
      const line = bytes.subarray(start, end);
      lines.push(line.length < bytes.length ? decodeLines(line) : Array.from(line, escapeByte).join(""));
    }
    return lines.join("");
  }
}

async function decodeText(blob) {
  const bytes = new Uint8Array(await blob.arrayBuffer());
  return bytes.includes(0) ? null : decodeLines(bytes);
}

/** Returns null for a binary content. */
export const requestText = (...request) => requestBody(decodeText, ...request);
export const requestBlob = (...request) => requestBody((blob) => blob, ...request);
export const requestJson = (...request) => requestBody(parseJson, ...request);

export async function requestAllPages(resource, path, query) {
  const pages = [];
  do pages.push(await requestJson(resource, path, { ...query, cursor: pages.at(-1)?.next_cursor }));
  while (pages.at(-1).next_cursor);
  return pages;
}

/** Returns a function that calls `loadDetail` once for each key, when a connection is free. */
export function createDetailLoader(loadDetail) {
  const [details, viewSignal] = [new Map(), viewController.signal];
  return (key) => {
    if (!details.has(key)) {
      const detail = detailQueues.shift().then(() => viewSignal.throwIfAborted() ?? loadDetail(key));
      detailQueues.push(detail.then(() => {}, () => details.delete(key)));
      details.set(key, detail);
    }
    return details.get(key);
  };
}

/** Returns a rejection handler that gives `fallback` for an error with one of `codes`. */
export const ignoreErrors = (codes, fallback) => (error) => {
  if (!codes.includes(error.code)) throw error;
  return fallback;
};
