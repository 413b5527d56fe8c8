// Checkouts at a steady rate, straight to the gateways and through nginx. Each is sent again after
// Retry-After, with no ticket and no retry mark. Logs "KEY STATUS TRIES" for each.
import http from 'k6/http';
import exec from 'k6/execution';
import { sleep } from 'k6';

const tokens = __ENV.TOKENS.split(',');
const steady = (urls) => ({
  executor: 'constant-arrival-rate',
  rate: Number(__ENV.RATE),
  duration: `${__ENV.SECONDS}s`,
  preAllocatedVUs: 7 * Number(__ENV.RATE),
  gracefulStop: '180s',
  env: { URLS: urls },
});

export const options = { scenarios: { direct: steady(__ENV.GATEWAYS), proxied: steady(__ENV.NGINX) } };

export default function () {
  const n = exec.scenario.iterationInTest;
  const key = `${exec.scenario.name}-${n}`;
  const urls = __ENV.URLS.split(',');
  const headers = { Authorization: `Bearer ${tokens[n % tokens.length]}`, 'Idempotency-Key': key };
  for (let tries = 1; ; tries++) {
    const answer = http.post(`${urls[(n + tries) % urls.length]}/v1/checkouts`, __ENV.BODY, { headers });
    if (!answer.headers['Retry-After']) {
      console.log(`${key} ${answer.status} ${tries}`);
      return;
    }
    sleep(Number(answer.headers['Retry-After']));
  }
}
