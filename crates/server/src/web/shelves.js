// Shelves: their list, and the files of one.

import { createFileTable, describeAction, findRenames } from "./changes.js";
import {
  createBadge, createDirectoryHeader, createElement, createLink, createMessage, createPathLinks, createRow, createSize, createText, createTime,
  createUserName, hasContent,
} from "./common.js";
import { createComparisonButton } from "./comparison.js";
import { createDownloadButton } from "./history.js";
import { PAGE_LENGTH_MAX, requestAllPages } from "./requests.js";
import { createPagedTable } from "./table.js";

const STEP_LENGTH = 100;

export async function renderShelves(view) {
  const prefix = view.route.get("prefix") ?? "";
  const shelves = (await requestAllPages("shelves", null, { prefix })).flatMap((page) => page.shelves);
  const table = await createPagedTable(view, {
    headings: ["Shelf", "Message", "Depot", "Site", "Time"],
    noun: "shelf",
    emptyText: "No shelves.",
    stepLength: STEP_LENGTH,
    loadPage: () => [shelves.sort((left, right) => Date.parse(right.time) - Date.parse(left.time)), null],
    createItemRow: ({ name, author, message, depot, site, time }) => {
      const link = Object.assign(createLink({ view: "shelf", name }, name.slice(author.length)), { ariaLabel: name });
      link.prepend(createUserName(author));
      return createRow([link, createMessage(message.split("\n")[0]), createUserName(depot), site, createTime(time)], 1);
    },
  });
  return [...createDirectoryHeader(prefix, "shelves"), ...table];
}

function createFileRow(shelf, file) {
  const { path, base, source, copied_from: reference } = file;
  const origin = reference === null ? [] : [" (from ", ...createPathLinks(reference.path, reference.id), ")"];
  const getBase = () => (file.origin === "rename" ? source : (base ?? source));
  return createRow([
    [...(base === null ? [createText(path)] : createPathLinks(path, base.id)), ...origin],
    file.deleted ? null : describeAction(shelf, file),
    createSize(file),
    file.purged ? null : createComparisonButton(file, getBase),
    hasContent(file) ? createDownloadButton(file) : null,
  ], 0);
}

export async function renderShelf(view) {
  const pages = await requestAllPages("shelves", view.route.get("name") ?? "", { limit: PAGE_LENGTH_MAX });
  const versions = pages.flatMap((page) => page.files);
  const shelf = { ...pages[0].shelf, versions, renames: findRenames(versions) };
  const partialBadge = pages.some((page) => page.is_partial) ? createBadge("your rights hide some files") : null;
  const listLink = createLink({ view: "shelves", prefix: shelf.depot && `${shelf.depot}/` }, "Other shelves");
  return [
    createElement("h1", {}, "Shelf ", createText(shelf.name)),
    createElement("p", {}, partialBadge, `Not saved. Shelved at site ${shelf.site}, `, createTime(shelf.time), " · ", listLink),
    createMessage(shelf.message),
    ...(await createFileTable(view, shelf, ["Path", "", "Size", "", ""], createFileRow)),
  ];
}
