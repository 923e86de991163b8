// What a version has changed: its lines, or its image beside the earlier one.

import { createBadge, createButton, createElement, createRow, formatBytes, formatCount, getStoredPath } from "./common.js";
import { compareLines, splitLines } from "./lines.js";
import { createPreviewPanel, hasPreview } from "./previews.js";
import { ignoreErrors, requestJson, requestText } from "./requests.js";
import { createPagedTable } from "./table.js";

/** As in the command line. */
const TEXT_BYTES_MAX = 64 << 20;
const STEP_LENGTH = 500;
const SHOWN_CHARACTER_COUNT_MAX = 2000;
/** What a shortened line shows before its first difference. */
const CONTEXT_CHARACTER_COUNT = 200;
/** Stands for an earlier version that the token may not read. */
const HIDDEN_BASE = {};

const createNote = (text) => createElement("p", {}, text);
/** Shows the characters that are invisible or that reorder the others, and the bytes that are not UTF-8. */
const escapeLine = (text) =>
  text
    .replace(/[\udc80-\udcff]/gu, (character) => `\\x${(character.charCodeAt(0) - 0xdc00).toString(16)}`)
    .replace(/[^\P{Cc}\t]|[\u2028-\u202e\u2066-\u2069\ufeff]/gu, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);

/** Gives each row the `counterpart` that replaces its line, or that it replaces. */
function pairChangedRows(rows) {
  let [removals, additions] = [[], []];
  for (const row of [...rows, { followsGap: true }]) {
    const isChanged = (row.oldIndex === undefined) !== (row.newIndex === undefined);
    if (!isChanged || row.followsGap) {
      removals.slice(0, additions.length).forEach((removal, index) => {
        [removal.counterpart, additions[index].counterpart] = [additions[index].line, removal.line];
      });
      [removals, additions] = [[], []];
    }
    if (isChanged) (row.newIndex === undefined ? removals : additions).push(row);
  }
}

/** Returns the part of a long `text` in which it first differs from `counterpart`, and buttons for the rest. */
function createLineText(kind, text, counterpart = "") {
  let equalCount = 0;
  while (equalCount < text.length && text[equalCount] === counterpart[equalCount]) equalCount++;
  const isFirstPartEnough = Math.min(equalCount + CONTEXT_CHARACTER_COUNT, text.length) <= SHOWN_CHARACTER_COUNT_MAX;
  // An index within a surrogate pair moves behind it.
  const alignIndex = (index) => index + Number(text.codePointAt(index - 1) > 0xffff);
  const start = isFirstPartEnough ? 0 : alignIndex(equalCount - CONTEXT_CHARACTER_COUNT);
  const end = alignIndex(start + SHOWN_CHARACTER_COUNT_MAX);
  const element = createElement(kind, {}, escapeLine(text.slice(start, end)));
  const showLine = async () => {
    Object.assign(element, { textContent: escapeLine(text), tabIndex: -1 }).focus({ preventScroll: true });
    buttons.forEach((button) => button?.remove());
  };
  const buttons = [start, text.length - end].map((count) => (count > 0 ? createButton(formatCount(count, "more character"), showLine) : null));
  return [buttons[0], element, buttons[1]];
}

function createLineRow({ oldIndex, newIndex, line, counterpart, followsGap }, hasMixedEndings) {
  const [text, ending] = [line.replace(/\r?\n$/, ""), /\r?\n$/.exec(line.slice(-2))?.[0]];
  const kind = oldIndex === undefined ? "ins" : newIndex === undefined ? "del" : "span";
  const content = [
    ...createLineText(kind, text, counterpart),
    kind !== "span" && ending === undefined ? createBadge("no newline") : null,
    kind !== "span" && ending === "\r\n" && hasMixedEndings ? createBadge("CRLF") : null,
  ];
  const numbers = [oldIndex, newIndex].map((index) => (index === undefined ? null : String(index + 1)));
  const row = createRow([...numbers, { ins: "+", del: "−", span: null }[kind], content], 3);
  row.classList.toggle("follows-gap", followsGap === true);
  return row;
}

/** `base` is null for a new file. */
async function createComparison(base, version) {
  if (base === HIDDEN_BASE) return [createNote("Your rights hide the earlier version.")];
  const sides = [base, version].map((side) => (side?.hash ? side : null));
  const present = sides.filter((side) => side !== null);
  if (present.some((side) => side.purged)) return [createNote("A content is purged.")];
  if (sides[0]?.hash === sides[1]?.hash) return [createNote("The content is unchanged.")];
  if (present.every(hasPreview)) {
    const createTitle = (side) => (side === version ? "After" : "Before");
    return [createPreviewPanel(new Map(present.map((side) => [side.id, side])), createTitle)[0]];
  }
  if (present.some((side) => side.size > TEXT_BYTES_MAX)) return [createNote(`Only files of up to ${formatBytes(TEXT_BYTES_MAX)} are compared.`)];
  const texts = await Promise.all(sides.map((side) => (side ? requestText("files", getStoredPath(side), { version: side.id }) : "")));
  if (texts.includes(null)) return [createNote("The file is binary.")];
  const { rows, isMinimal } = compareLines(...texts.map(splitLines));
  pairChangedRows(rows);
  const hasMixedEndings = rows.some(({ line }) => /(?<!\r)\n$/.test(line.slice(-2)));
  const table = await createPagedTable({ state: { rowCounts: new Map() } }, {
    headings: ["Before", "After", "", ""],
    noun: "line",
    emptyText: "The file has no lines.",
    stepLength: STEP_LENGTH,
    loadPage: () => [rows, null],
    createItemRow: (row) => createLineRow(row, hasMixedEndings),
  });
  table[0].className = "lines";
  return isMinimal ? table : [createNote("So many lines differ that equal ones between them may be shown as changed too."), ...table];
}

/** Returns whether a branch has inherited the saved `version`. */
export async function isInherited({ path, parents = [], change }) {
  return parents.length === 0 && (await requestJson("branches", null, { prefix: path })).branches.some(({ id }) => id === change);
}

/** Returns the version that the saved `version` was made from: the source of a new path, or else the first parent. */
export async function loadBase(version) {
  const { path, parents = [], copied_from: source, origin } = version;
  const base = source && (origin === "rename" || parents.length === 0) ? source : { path, id: parents[0] };
  if (!base.id) return null;
  const loaded = await requestJson("versions", base.path, { version: base.id }).catch(ignoreErrors(["forbidden"], null));
  return loaded ?? ((await isInherited(version)) ? version : HIDDEN_BASE);
}

/** Returns a button that shows or hides, below its row, how `version` differs from the result of `getBase`. */
export function createComparisonButton(version, getBase) {
  let detailRow = null;
  const button = createButton("Compare", async () => {
    if (detailRow === null) {
      const [content, row] = [await createComparison(await getBase(version), version), button.closest("tr")];
      detailRow = createElement("tr", { className: "comparison" }, createElement("td", { colSpan: row.cells.length }, content));
      row.after(detailRow);
    } else {
      detailRow.hidden = !detailRow.hidden;
    }
    button.ariaExpanded = String(!detailRow.hidden);
  });
  return Object.assign(button, { ariaExpanded: "false" });
}
