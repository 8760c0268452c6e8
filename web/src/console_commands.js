// Buttons that send an operator's command. A button's attributes describe its command, so that a
// periodic update can compare it with its successor.

import { ApiError, getErrorMessage, isTransient } from "./api.js";
import { takeDisplacement } from "./command_positions.js";
import { fetchAsOperator, isTokenRefusal, showRequestState } from "./console_requests.js";
import { createElement, getElement } from "./dom.js";

/** By the command's summary. @type {Map<string, {text: string, className: string}>} */
const results = new Map();
/** The summaries of the commands that await a reply. @type {Set<string>} */
const pendingCommands = new Set();

/**
 * @param {string} label
 * @param {{method: string, path: string, summary: string, confirmation?: string}} command
 */
function createCommandButton(label, command) {
  const button = createElement("button", { type: "button", ariaLabel: command.summary }, label);
  button.className = command.confirmation ? "command destructive" : "command";
  Object.assign(button.dataset, command);
  return button;
}

/** @param {string} kind @param {string} target */
function getSettingPath(kind, target) {
  return `v1/settings/${kind}/${encodeURIComponent(target)}`;
}

/**
 * @param {string} label @param {string} kind @param {string} target
 * @param {string} [confirmation] A question, for a command that ends streams.
 */
export function createSettingButton(label, kind, target, confirmation = "") {
  const path = getSettingPath(kind, target);
  const summary = `${label} ${target}`;
  return createCommandButton(label, { method: "PUT", path, summary, confirmation });
}

/** @param {string} kind @param {string} target */
export function createUndoButton(kind, target) {
  const command = { method: "DELETE", path: getSettingPath(kind, target) };
  return createCommandButton(`Undo ${kind}`, { ...command, summary: `Undo ${kind} of ${target}` });
}

/**
 * The button that sets `kind` for `target`, or that undoes it if it is among `settings`.
 * @param {Setting[]} settings @param {Parameters<typeof createSettingButton>} command
 */
export function createToggleButton(settings, ...command) {
  const [, kind, target] = command;
  const isSet = settings.some((setting) => setting.kind === kind && setting.target === target);
  return isSet ? createUndoButton(kind, target) : createSettingButton(...command);
}

/** Empty for a shared link. @param {Resource} resource @param {Setting[]} settings */
export function createDrainButton({ node }, settings) {
  return node ? createToggleButton(settings, "Drain", "drain", node) : "";
}

/** @param {string} stream */
export function createStreamTakedownButton(stream) {
  return createCommandButton("End this stream", {
    method: "POST",
    path: `v1/streams/${encodeURIComponent(stream)}/takedown`,
    summary: `End stream ${stream}`,
    confirmation: `End stream ${stream} now? Its viewer cannot continue it.`,
  });
}

function showResults() {
  const lines = [...results].map(([summary, { text, className }]) =>
    createElement("p", { className }, `${summary}: ${text}`),
  );
  const container = getElement("div", "command-result");
  container.replaceChildren(...lines);
  // The results stay at the window's bottom, so a selected control must scroll above them.
  document.documentElement.style.scrollPaddingBottom = `${container.offsetHeight}px`;
}

/** Keeps the lines of the commands that await a reply. */
export function clearCommandResults() {
  for (const summary of results.keys()) if (!pendingCommands.has(summary)) results.delete(summary);
  showResults();
}

/** @param {string} summary @param {string} text @param {string} className */
function showResult(summary, text, className) {
  results.set(summary, { text, className });
  showResults();
}

/**
 * An attempt without a refusal can have taken effect, whatever a later attempt was answered.
 * @param {unknown[]} errors Of all attempts, in order.
 */
function describeFailure(errors) {
  const replies = errors.filter((error) => error instanceof ApiError);
  const partial = replies.findLast(({ outcome }) => outcome === "partial");
  if (partial) return `only partly in force. Repeat it (${partial.message}).`;
  const detail = getErrorMessage(replies.at(-1) ?? errors.at(-1));
  if (!errors.some(isTransient)) return `failed: ${detail}`;
  return `the outcome is unknown, and it may be in force. Check or repeat it (${detail}).`;
}

/** @param {string} method @param {string} path @param {string} summary */
async function sendCommand(method, path, summary) {
  /** @type {unknown[]} */
  const errors = [];
  pendingCommands.add(summary);
  showResult(summary, "sending…", "success");
  try {
    await fetchAsOperator(path, { method, handleAttemptError: (error) => errors.push(error) });
    showResult(summary, "recorded.", "success");
  } catch (error) {
    const text = describeFailure([...errors, error]);
    showResult(summary, text, errors.some(isTransient) ? "warning" : "failure");
    if (isTokenRefusal(error)) showRequestState(false, `${summary}: ${text}`);
  } finally {
    pendingCommands.delete(summary);
  }
}

/** @param {MouseEvent} event */
export function handleCommandClick({ target, detail: clickCount }) {
  if (!(target instanceof HTMLButtonElement) || !target.dataset.path) return;
  const { method = "", path, summary = "", confirmation } = target.dataset;
  if (clickCount > 1 || pendingCommands.has(summary)) return;
  // The keyboard's clickCount is 0, and its focus stays with one command.
  if (clickCount > 0 && takeDisplacement(summary)) {
    const text = "not sent, because its button has just replaced another. Press it again to send.";
    showResult(summary, text, "warning");
  } else if (!confirmation || confirm(confirmation)) {
    clearCommandResults();
    sendCommand(method, path, summary);
  }
}
