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

/** Keeps the controls off while the actions run in turn, and then shows what each has to say, or its error. */
export async function busy(message, ...actions) {
  element("controls").disabled = true;
  element("status").textContent = message;
  const texts = new Set();
  for (const action of actions) texts.add(await action().catch((error) => error.problem?.detail ?? error.message));
  element("status").textContent = [...texts].filter(Boolean).join(" ");
  element("controls").disabled = false;
}
