// Routing by the URL's fragment, sign-in, and the age of what is on the screen.

import { renderChange, renderChanges } from "./changes.js";
import { findStalenessCause, renderCluster } from "./cluster.js";
import { createElement, createField, createForm, showError } from "./common.js";
import { createSearchForm, renderConflicts, renderFiles } from "./files.js";
import { renderHistory } from "./history.js";
import { renderLocks } from "./locks.js";
import { cancelRequests, clearToken, getToken, setToken } from "./requests.js";
import { renderShelf, renderShelves } from "./shelves.js";

const VIEWS = new Map(Object.entries({
  files: renderFiles, conflicts: renderConflicts, history: renderHistory, changes: renderChanges,
  change: renderChange, locks: renderLocks, shelves: renderShelves, shelf: renderShelf, cluster: renderCluster,
}));
/** The views that reload by themselves. */
const REFRESH_INTERVALS_MS = new Map([["cluster", 2000], ["locks", 5000]]);
/** Any other view is marked as old after this time. */
const VIEW_AGE_MAX_MS = 60_000;
/** A view is also marked if the check of the other sites takes longer than this. */
const SITE_CHECK_TIMEOUT_MS = 1500;
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { timeStyle: "medium" });

const [main, age] = [document.querySelector("main"), document.getElementById("age")];
/** What each history entry restores: its scroll position, row counts and previews, but no data. */
const states = new Map();
let [shownState, loadTime, stalenessCause, isCheckPending] = [null, null, null, false];

function showAge() {
  const isOld = loadTime !== null && (stalenessCause !== null || Date.now() - loadTime > VIEW_AGE_MAX_MS);
  const warning = isOld ? `, may be outdated${stalenessCause === null ? "" : `: ${stalenessCause}`}` : isCheckPending ? ", unconfirmed" : "";
  age.classList.toggle("badge", isOld);
  age.textContent = loadTime === null ? "" : `As of ${TIME_FORMAT.format(loadTime)}${warning}`;
}

/** Updates `stalenessCause`. A cut-off site still answers reads, so the view does not wait for this. */
async function checkSites(signal) {
  const showCause = (cause) => {
    if (!signal.aborted) [stalenessCause, isCheckPending] = [cause, false];
    showAge();
  };
  const unknownCause = "the other sites have not answered";
  const describeFailure = ({ code }) => (code === "forbidden" ? "checking the sites needs the status right" : unknownCause);
  const timer = setTimeout(() => showCause(stalenessCause ?? unknownCause), SITE_CHECK_TIMEOUT_MS);
  showCause(await findStalenessCause().catch(describeFailure));
  clearTimeout(timer);
}

const listControls = () => [...main.querySelectorAll("a, button, input")];

function showContent(content, error, time) {
  const focused = document.activeElement;
  const focusIndex = listControls().filter((control) => control.isEqualNode(focused)).indexOf(focused);
  showError(error);
  for (const button of document.querySelectorAll("nav button")) button.hidden = getToken() === null;
  [main.ariaBusy, main.inert, loadTime] = ["false", false, time];
  main.replaceChildren(...content.filter((element) => element !== null));
  listControls().filter((control) => control.isEqualNode(focused))[focusIndex]?.focus({ preventScroll: true });
  main.querySelectorAll("button.automatic").forEach((button) => button.click());
  showAge();
}

function showSignIn(error) {
  const signIn = ({ token }) => {
    setToken(token.trim());
    renderPage();
  };
  const field = createField("Token", { name: "token", type: "password", required: true, pattern: "\\s*[!-~]+\\s*" });
  cancelRequests();
  clearToken();
  states.clear();
  const hint = createElement("p", {}, "An operator creates one with `deltastore token create`.");
  showContent([createElement("h1", {}, "Sign in"), createForm([field], "Sign in", signIn), hint], error, null);
}

/** Loads the view of the URL. Until it arrives, the previous one is dimmed. */
async function renderPage({ isPeriodic = false } = {}) {
  if (getToken() === null) return showSignIn(null);
  const [signal, route, startTime] = [cancelRequests(), new URLSearchParams(location.hash.slice(1)), Date.now()];
  if (shownState !== null) shownState.scrollY = scrollY;
  if (history.state === null) history.replaceState(Math.random(), "");
  if (!states.has(history.state)) states.set(history.state, { scrollY: 0, rowCounts: new Map() });
  const [state, name] = [states.get(history.state), route.get("view")];
  [main.ariaBusy, main.inert] = ["true", !isPeriodic];
  document.body.classList.toggle("periodic", isPeriodic);
  isCheckPending = name !== "cluster";
  if (isCheckPending) checkSites(signal);
  else stalenessCause = null;
  let [content, error] = [null, null];
  try {
    content = await (VIEWS.get(name) ?? renderFiles)({ route, state, reload: renderPage });
  } catch (cause) {
    [content, error] = [name === "cluster" ? [] : [createSearchForm(route)], cause];
  }
  if (signal.aborted) return;
  const scrollTarget = state === shownState ? scrollY : state.scrollY;
  // An error page is short, so it keeps the position for the next attempt.
  [shownState, main.dataset.view] = [error ? null : state, name];
  showContent(content, error, error ? null : startTime);
  scrollTo(0, scrollTarget);
  // A repetition would not help, and would erase what the user types into the form.
  const isRefused = ["forbidden", "invalid_path"].includes(error?.code);
  if (REFRESH_INTERVALS_MS.has(name) && !isRefused) {
    setTimeout(() => signal.aborted || renderPage({ isPeriodic: true }), REFRESH_INTERVALS_MS.get(name));
  }
}

history.scrollRestoration = "manual";
document.getElementById("sign-out").onclick = () => showSignIn(null);
document.getElementById("refresh").onclick = () => renderPage();
addEventListener("unauthenticated", (event) => showSignIn(event.detail));
addEventListener("hashchange", () => renderPage());
// Neither a link to the open view nor a return from another site changes the fragment.
addEventListener("click", ({ target }) => target.closest("a")?.href === location.href && renderPage());
addEventListener("pageshow", ({ persisted }) => persisted && renderPage());
setInterval(showAge, 1000);
renderPage();
