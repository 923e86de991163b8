// The difference of two lists of lines, by Myers's algorithm. Beyond its limits, unique lines divide the lists first.

/** A search ends after this many changed lines, or comparisons of lines. It takes about a second then. */
const EDIT_COUNT_MAX = 4000;
const COMPARISON_COUNT_MAX = 50_000_000;
const CONTEXT_LINE_COUNT = 3;

/** Returns the lines of `text`, each with its terminator. */
export const splitLines = (text) => text.match(/[^\n]*\n|[^\n]+/g) ?? [];

/** Returns the fewest `[oldIndex, newIndex, isAddition]` that turn `oldLines` into `newLines`, or null at a limit. */
function findEdits(oldLines, newLines, budget) {
  if (oldLines.length === 0 || newLines.length === 0) return replaceMiddle(oldLines, newLines);
  // `rounds[count][index]` is the furthest old index after `index` removals and `count - index` additions.
  const rounds = [];
  const isAddition = (count, index) => index === 0 || (index < count && rounds[count - 1][index - 1] < rounds[count - 1][index]);
  const traceEdits = (index) => {
    const edits = [];
    for (let count = rounds.length - 1; count > 0; count--) {
      const adds = isAddition(count, index);
      if (!adds) index--;
      const oldIndex = rounds[count - 1][index];
      edits.push([oldIndex, oldIndex + count - 1 - 2 * index, adds]);
    }
    return edits.reverse();
  };
  for (let count = 0; count <= EDIT_COUNT_MAX && budget.comparisonCount <= COMPARISON_COUNT_MAX; count++) {
    rounds.push(new Int32Array(count + 1));
    for (let index = 0; index <= count; index++) {
      const start = count === 0 ? 0 : isAddition(count, index) ? rounds[count - 1][index] : rounds[count - 1][index - 1] + 1;
      let [oldIndex, newIndex] = [start, start + count - 2 * index];
      for (; oldIndex < oldLines.length && oldLines[oldIndex] === newLines[newIndex]; oldIndex++) newIndex++;
      budget.comparisonCount += oldIndex - start + 1;
      rounds[count][index] = oldIndex;
      if (oldIndex >= oldLines.length && newIndex >= newLines.length) return traceEdits(index);
    }
  }
  return null;
}

/** Returns the edits that replace all lines between the common start and the common end. */
function replaceMiddle(oldLines, newLines) {
  let [start, oldEnd, newEnd] = [0, oldLines.length, newLines.length];
  while (start < oldEnd && oldLines[start] === newLines[start]) start++;
  for (; start < Math.min(oldEnd, newEnd) && oldLines[oldEnd - 1] === newLines[newEnd - 1]; oldEnd--) newEnd--;
  const removals = Array.from({ length: oldEnd - start }, (_, offset) => [start + offset, start, false]);
  return removals.concat(Array.from({ length: newEnd - start }, (_, offset) => [oldEnd, start + offset, true]));
}

/** Returns the longest ascending list of `[oldIndex, newIndex]` of the lines that occur once on each side. */
function findAnchors(oldLines, newLines) {
  const indexLines = (lines) => lines.reduce((indexes, line, index) => indexes.set(line, indexes.has(line) ? -1 : index), new Map());
  // `tails[length - 1]` is the last anchor of the list of that length that ends earliest.
  const [newIndexes, tails] = [indexLines(newLines), []];
  for (const [line, oldIndex] of indexLines(oldLines)) {
    const newIndex = newIndexes.get(line) ?? -1;
    if (oldIndex < 0 || newIndex < 0) continue;
    let [low, high] = [0, tails.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (tails[middle].newIndex < newIndex) low = middle + 1;
      else high = middle;
    }
    tails[low] = { oldIndex, newIndex, previous: tails[low - 1] };
  }
  const anchors = [];
  for (let anchor = tails.at(-1); anchor; anchor = anchor.previous) anchors.push([anchor.oldIndex, anchor.newIndex]);
  return anchors.reverse();
}

/** Like `findEdits`, for each section between two anchors. A section at a limit is replaced, which ends `isMinimal`. */
function findAnchoredEdits(oldLines, newLines) {
  const [edits, budget] = [[], { comparisonCount: 0 }];
  let [oldStart, newStart, isMinimal] = [0, 0, true];
  for (const [oldEnd, newEnd] of [...findAnchors(oldLines, newLines), [oldLines.length, newLines.length]]) {
    const sections = [oldLines.slice(oldStart, oldEnd), newLines.slice(newStart, newEnd)];
    const sectionEdits = findEdits(...sections, budget);
    isMinimal &&= sectionEdits !== null;
    for (const [oldIndex, newIndex, isAddition] of sectionEdits ?? replaceMiddle(...sections)) {
      edits.push([oldStart + oldIndex, newStart + newIndex, isAddition]);
    }
    [oldStart, newStart] = [oldEnd + 1, newEnd + 1];
  }
  return { edits, isMinimal };
}

/**
 * Returns the changed lines with their context as `rows`. A row lacks the index of a side that lacks its
 * line. Unless the result `isMinimal`, it may also replace lines that are equal.
 */
export function compareLines(oldLines, newLines) {
  const minimalEdits = findEdits(oldLines, newLines, { comparisonCount: 0 });
  const { edits, isMinimal } = minimalEdits ? { edits: minimalEdits, isMinimal: true } : findAnchoredEdits(oldLines, newLines);
  const rows = [];
  let [oldIndex, newIndex] = [0, 0];
  const addContext = (end) => {
    for (; oldIndex < end; oldIndex++, newIndex++) rows.push({ oldIndex, newIndex, line: oldLines[oldIndex] });
  };
  for (const [oldStart, newStart, isAddition] of edits) {
    if (rows.length > 0) addContext(Math.min(oldIndex + CONTEXT_LINE_COUNT, oldStart));
    const contextCount = Math.min(CONTEXT_LINE_COUNT, oldStart - oldIndex);
    const followsGap = rows.length > 0 && oldStart - contextCount > oldIndex;
    [oldIndex, newIndex] = [oldStart - contextCount, newStart - contextCount];
    const firstIndex = rows.length;
    addContext(oldStart);
    rows.push(isAddition ? { newIndex, line: newLines[newIndex++] } : { oldIndex, line: oldLines[oldIndex++] });
    rows[firstIndex].followsGap = followsGap;
  }
  if (rows.length > 0) addContext(Math.min(oldIndex + CONTEXT_LINE_COUNT, oldLines.length));
  return { rows, isMinimal };
}
