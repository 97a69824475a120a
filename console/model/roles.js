// What the token's role allows, so that no control is offered which a copy would refuse.

const ROLES = ["viewer", "operator", "engineer"];

let ours = ROLES[0];

/** @type {(role: string) => void} */
export function actAs(role) {
  ours = role;
}

/** @type {(needed: string) => boolean} */
export const lacks = (needed) => ROLES.indexOf(ours) < ROLES.indexOf(needed);

/**
 * The attributes of a control that takes this role.
 * @type {(needed: string) => { disabled?: boolean, title?: string }}
 */
export const onlyFor = (needed) => (lacks(needed) ? { disabled: true, title: `This needs an ${needed}` } : {});
