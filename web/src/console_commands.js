// Buttons that send an operator's command. A button's attributes describe its command, so that a
// periodic update can modify it in place.

import { getErrorMessage } from "./api.js";
import { fetchAsOperator } from "./console_requests.js";
import { createElement, getElement } from "./dom.js";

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

/** Empty for a shared link. @param {Resource} resource */
export function createDrainButton({ node, availability }) {
  if (!node) return "";
  if (availability === "draining") return createUndoButton("drain", node);
  return createSettingButton("Drain", "drain", node);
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

/** @param {string} text @param {boolean} [isFailure] */
export function showCommandResult(text, isFailure = false) {
  const result = getElement("p", "command-result");
  result.textContent = text;
  result.className = isFailure ? "failure" : "";
}

/** @param {MouseEvent} event */
export async function handleCommandClick({ target }) {
  if (!(target instanceof HTMLButtonElement) || !target.dataset.path) return;
  const { method, path, summary, confirmation } = target.dataset;
  if (confirmation && !confirm(confirmation)) return;
  showCommandResult(`${summary}: sending…`);
  try {
    await fetchAsOperator(path, { method });
    showCommandResult(`${summary}: recorded.`);
  } catch (error) {
    showCommandResult(`${summary} failed: ${getErrorMessage(error)}`, true);
  }
}
