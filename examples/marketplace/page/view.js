export const element = (id) => document.getElementById(id);

export const money = (cents) => (cents / 100).toLocaleString("en", { style: "currency", currency: "EUR" });

/** Each cell is a text or an element. */
export function fill(id, rows) {
  const table = element(id);
  table.replaceChildren();
  for (const cells of rows) {
    const row = table.insertRow();
    for (const cell of cells) row.insertCell().append(cell);
  }
}

export function button(label, onclick) {
  return Object.assign(document.createElement("button"), { type: "button", textContent: label, onclick });
}

/** Keeps the controls off while the action runs, and then shows what it has to say, or its error. */
export async function busy(message, action) {
  element("controls").disabled = true;
  element("status").textContent = message;
  element("status").textContent = (await action().catch((error) => error.problem?.detail ?? error.message)) ?? "";
  element("controls").disabled = false;
}
