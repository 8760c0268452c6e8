// Detects a click that was aimed at a command button which an update has moved or replaced.

// Longer than an operator takes from seeing a button to pressing it.
const REACTION_TIME_MS = 1000;

/** @typedef {{summary: string | undefined, rectangle: DOMRect}} ButtonPosition */

/** In the viewport. @type {Map<string, ButtonPosition>} */
let positions = new Map();
/** @type {Map<string, ButtonPosition & {endTime: number}>} */
const formerPositions = new Map();
let pointer = { x: NaN, y: NaN, moveTime: 0 };

function measurePositions() {
  const buttons = [...document.querySelectorAll("button")].filter(({ dataset }) => dataset.path);
  return new Map(
    buttons.map((button) => {
      const { summary } = button.dataset;
      const rectangle = button.getBoundingClientRect();
      return [`${summary} ${rectangle.x} ${rectangle.y}`, { summary, rectangle }];
    }),
  );
}

/** @param {DOMRect} rectangle */
function containsPointer({ left, right, top, bottom }) {
  return left <= pointer.x && pointer.x < right && top <= pointer.y && pointer.y < bottom;
}

/** Keeps the positions at which the operator can still be aiming. */
function pruneFormerPositions() {
  for (const [key, { rectangle, endTime }] of formerPositions) {
    const aimTime = containsPointer(rectangle) ? pointer.moveTime : performance.now();
    if (endTime < aimTime - REACTION_TIME_MS) formerPositions.delete(key);
  }
}

function recordChanges() {
  const previous = positions;
  positions = measurePositions();
  for (const [key, position] of previous) {
    if (!positions.has(key)) formerPositions.set(key, { ...position, endTime: performance.now() });
  }
  pruneFormerPositions();
}

/** @param {PointerEvent} event */
function recordPointer({ clientX: x, clientY: y }) {
  if (x !== pointer.x || y !== pointer.y) pointer = { x, y, moveTime: performance.now() };
}

export function watchCommandPositions() {
  const changes = { subtree: true, childList: true, attributes: true };
  new MutationObserver(recordChanges).observe(document.body, changes);
  // The operator causes these movements.
  for (const type of ["scroll", "resize"]) {
    addEventListener(type, () => (positions = measurePositions()), { capture: true });
  }
  addEventListener("hashchange", () => {
    positions.clear();
    formerPositions.clear();
  });
  addEventListener("pointermove", recordPointer);
  addEventListener("pointerdown", recordPointer); // A touch has no pointermove.
}

/**
 * Whether a command other than `summary` was at the pointer after it stopped, or too shortly before
 * that to be noticed. If so, the next click counts as deliberate.
 * @param {string} summary
 */
export function takeDisplacement(summary) {
  pruneFormerPositions();
  const displaced = [...formerPositions].filter(
    ([, position]) => position.summary !== summary && containsPointer(position.rectangle),
  );
  for (const [key] of displaced) formerPositions.delete(key);
  return displaced.length > 0;
}
