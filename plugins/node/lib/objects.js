'use strict';

/**
 * Returns a shallow copy of `object`, of the same class.
 *
 * @template {object} T
 * @param {T} object
 * @param {object} changedProperties
 * @returns {T}
 */
function copyObject(object, changedProperties) {
  return Object.assign(Object.create(Object.getPrototypeOf(object)), object, changedProperties);
}

module.exports = { copyObject };
