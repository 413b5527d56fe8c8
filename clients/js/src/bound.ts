/**
 * Ties a class's methods and getters to one instance. Reactive state, as in Vue, wraps what it holds in a `Proxy`, which
 * lacks the instance's private members.
 */
export function bindMembers(instance: object, prototype: object): void {
  for (const [name, { get }] of Object.entries(Object.getOwnPropertyDescriptors(prototype))) {
    if (get !== undefined) {
      Object.defineProperty(instance, name, { get: get.bind(instance), configurable: true });
    } else if (name !== "constructor") {
      const value: unknown = Reflect.get(instance, name).bind(instance);
      Object.defineProperty(instance, name, { value, configurable: true, writable: true });
    }
  }
}
