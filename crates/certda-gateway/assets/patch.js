// Updates elements in place. A replaced element would lose its selection, focus or pending click.

/** Whether the update of `row` to `next` would change the text that is selected in it. */
function wouldChangeSelection(row, next) {
  const selection = getSelection();
  return (
    !selection.isCollapsed &&
    row.contains(selection.getRangeAt(0).commonAncestorContainer) &&
    !next.textContent.includes(selection.getRangeAt(0).toString())
  );
}

function patchNode(node, next) {
  if (node.isEqualNode(next)) return;
  if (node instanceof Text) {
    node.data = next.data;
  } else if (node instanceof HTMLTableRowElement && wouldChangeSelection(node, next)) {
    node.classList.add("paused");
  } else {
    for (const name of node.getAttributeNames()) {
      if (!next.hasAttribute(name)) node.removeAttribute(name);
    }
    for (const { name, value } of next.attributes) node.setAttribute(name, value);
    patchChildren(node, [...next.childNodes]);
  }
}

/** Makes the children of `parent` equal to `nodes`. They are matched by `data-key`, or by index. */
export function patchChildren(parent, nodes) {
  const getKey = (node, index) => `${node.nodeName} ${node.dataset?.key ?? index}`;
  const children = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  const keys = new Set(nodes.map(getKey));
  for (const [key, child] of children) {
    if (!keys.has(key)) child.remove();
  }
  nodes.forEach((next, index) => {
    const child = children.get(getKey(next, index)) ?? next;
    patchNode(child, next);
    const occupant = parent.childNodes[index] ?? null;
    if (occupant !== child) parent.insertBefore(child, occupant);
  });
}
