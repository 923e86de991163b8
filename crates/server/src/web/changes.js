// What a depot's log records: its changes, and the files of one change.

import {
  createBadge, createDirectoryHeader, createElement, createField, createForcedBadge, createForm, createLink, createMessage, createPathLinks,
  createRow, createSize, createText, createTime, createUserName, foldPath, formatCount, getDepotPrefix, openRoute,
} from "./common.js";
import { createComparisonButton, loadBase } from "./comparison.js";
import { createDepotTables } from "./depots.js";
import { PAGE_LENGTH_MAX, requestAllPages, requestJson } from "./requests.js";
import { createPagedTable } from "./table.js";

const STEP_LENGTH = 100;
/** The changes of one request, which are filtered and counted here. */
const PAGE_LENGTH = 5000;
const YEAR_MAX = 9998;

function createFilterForm(route, prefix) {
  const getValue = (name) => route.get(name) ?? "";
  const fields = [
    createField("Number", { name: "number", value: getValue("number"), inputMode: "numeric", pattern: "\\s*#?[\\d,]+\\s*" }),
    createField("Date", { name: "date", value: getValue("date"), type: "date" }),
    createField("Author", { name: "author", value: getValue("author"), dir: "auto" }),
  ];
  return createForm(fields, "Go", ({ number, date, author }) =>
    openRoute({ view: "changes", prefix, number: number.replace(/\D/g, ""), date, author: author.trim() }));
}

const createIncompleteBadge = (change) => (change.is_incomplete ? createBadge("incomplete: a later change has the rest") : null);

/** Returns the end of `date` in the browser's time zone, or null unless the API accepts that time. */
function parseEndOfDay(date) {
  const time = new Date(`${date}T23:59:59.999`);
  return /^\d{4}-/.test(date) && time.getFullYear() <= YEAR_MAX ? time.toISOString().replace("Z", "999Z") : null;
}

async function createChangeTable(view, prefix) {
  const [number, date, author] = ["number", "date", "author"].map((name) => view.route.get(name) ?? "");
  const until = parseEndOfDay(date);
  let firstPage;
  const table = await createPagedTable(view, {
    name: prefix,
    headings: ["Change", "Message", "Author", "Site", "Time"],
    noun: "change",
    emptyText: number || date || author ? "No change matches." : "No changes.",
    stepLength: STEP_LENGTH,
    loadPage: async (cursor) => {
      const before = cursor ?? (number && Number(number) + 1);
      const page = await requestJson("changes", null, { prefix, before, until, limit: PAGE_LENGTH });
      firstPage ??= page;
      return [page.changes.filter((change) => foldPath(change.author).includes(foldPath(author))), page.next];
    },
    createItemRow: (change) => {
      const link = createLink({ view: "change", prefix, change: change.number }, `#${change.number}`);
      const message = [createForcedBadge(change), createIncompleteBadge(change), createMessage(change.message.split("\n")[0])];
      return createRow([link, message, createUserName(change.author), change.site, createTime(change.time)], 1);
    },
  });
  const notes = [
    `The depot has ${formatCount(firstPage.last_number, "change")}. `,
    number || date ? "This list starts at the number or date above. " : null,
    firstPage.is_numbering_behind ? createBadge("the newest saves have no number yet, and are missing") : null,
  ];
  return [createElement("p", {}, notes), ...table];
}

export async function renderChanges(view) {
  const [prefix, date] = [view.route.get("prefix") ?? "", view.route.get("date")];
  const tables = date && parseEndOfDay(date) === null
    ? [createElement("p", { role: "status" }, createBadge("invalid date"), `Enter a date with a year of up to ${YEAR_MAX}.`)]
    : await createDepotTables(prefix, (depot) => createChangeTable(view, depot));
  return [...createDirectoryHeader(prefix, "changes"), createFilterForm(view.route, prefix), ...tables];
}

/** Returns, by folded path, the new version of each file that `versions` copy, and delete or replace with a copy of another path. */
export function findRenames(versions) {
  const isReplaced = ({ path, copied_from: source }) => source && source.path !== path;
  const removals = versions.filter((version) => version.hash === null || isReplaced(version));
  const removalsByPath = new Map(removals.map((version) => [foldPath(version.path), version]));
  const renames = new Map();
  for (const version of versions) {
    const sourcePath = version.copied_from && foldPath(version.copied_from.path);
    const removal = removalsByPath.get(sourcePath);
    const removesSource = removal && (removal.hash === null || removal.parents?.includes(version.copied_from.id));
    if (removesSource && !renames.has(sourcePath)) renames.set(sourcePath, version);
  }
  return renames;
}

/** Returns a change, by number or id, with all its readable versions and its `renames`. */
export async function loadChange(depotPrefix, selector) {
  const pages = await requestAllPages("changes", selector, { prefix: depotPrefix, limit: PAGE_LENGTH_MAX });
  const versions = pages.flatMap((page) => page.versions);
  return { ...pages[0].change, versions, renames: findRenames(versions), isPartial: pages.some((page) => page.is_partial) };
}

const isRename = (change, { id, copied_from: source }) => change.renames.get(foldPath(source.path))?.id === id;

/** Returns what `version`, which has a copy source, did with that source. */
export function describeCopy(change, version) {
  if (isRename(change, version)) return "renamed";
  return { merge: "merged", restore: "restored" }[version.origin] ?? "copied";
}

export function describeAction(change, version) {
  if (version.hash === null) return "deleted";
  if (version.copied_from) return describeCopy(change, version);
  return version.origin === "new" || !version.parents?.length ? "added" : "modified";
}

function createVersionRow(change, version) {
  const { id, path, hash, copied_from: source = null } = version;
  const origin = source === null ? [] : [" (from ", ...createPathLinks(source.path, source.id), ")"];
  const [deleted, action] = [hash === null, describeAction(change, version)];
  // The source of a merged file is in another branch, so a file without a parent is new here.
  const getBase = () => loadBase(action === "merged" ? { ...version, copied_from: null } : version);
  return createRow([
    [...createPathLinks(path, id), ...origin],
    deleted ? null : action,
    createSize({ ...version, deleted }),
    version.purged ? null : createComparisonButton({ ...version, author: change.author }, getBase),
  ], 0);
}

/** Returns the files of a change or a shelf, with a filter that `view.state` keeps. */
export async function createFileTable(view, change, headings, createFileRow) {
  const versions = change.versions.filter(({ path, hash }) => hash !== null || !change.renames.has(foldPath(path)));
  const texts = versions.map((version) => foldPath(`${version.path}\n${version.copied_from?.path ?? ""}\n${describeAction(change, version)}`));
  const container = createElement("div");
  const showFiles = async (filter) => {
    const words = foldPath(filter).split(/\s+/).filter((word) => word !== "");
    const table = await createPagedTable(view, {
      headings,
      noun: words.length > 0 ? "matching file" : "file",
      emptyText: versions.length > 0 ? "No file matches." : "No file that you may read.",
      stepLength: STEP_LENGTH,
      loadPage: () => [versions.filter((_, index) => words.every((word) => texts[index].includes(word))), null],
      createItemRow: (version) => createFileRow(change, version),
    });
    container.replaceChildren(...table);
  };
  const oninput = ({ target }) => {
    view.state.rowCounts.clear();
    showFiles((view.state.filter = target.value));
  };
  const value = view.state.filter ?? "";
  const field = createField("Filter", { type: "search", value, oninput, dir: "auto", placeholder: "Parts of a path, or “deleted”" });
  await showFiles(value);
  return [versions.length > 1 ? createElement("form", { onsubmit: (event) => event.preventDefault() }, field) : null, container];
}

export async function renderChange(view) {
  const prefix = getDepotPrefix(`${view.route.get("prefix") ?? ""}/`);
  const change = await loadChange(prefix, view.route.get("change") ?? "");
  const table = await createFileTable(view, change, ["Path", "", "Size", ""], createVersionRow);
  const partialBadge = change.isPartial ? createBadge("your rights hide some files") : null;
  const listLink = createLink({ view: "changes", prefix, number: change.number }, "Earlier changes");
  return [
    createElement("h1", {}, `Change ${change.number} of `, createPathLinks(prefix)),
    createElement("p", {}, partialBadge, createForcedBadge(change), createIncompleteBadge(change), createText(change.author), ` at site ${change.site}, `, createTime(change.time), " · ", listLink),
    createMessage(change.message),
    ...table,
  ];
}
