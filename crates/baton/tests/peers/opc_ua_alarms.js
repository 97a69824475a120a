// opc_ua_alarms.js URL TOKEN ALARM: waits for that alarm in node-opcua's own alarm list, and acknowledges it.
const { setTimeout: sleep } = require("node:timers/promises");
const { OPCUAClient, installAlarmMonitoring } = require("node-opcua-client");

const [url, password, name] = process.argv.slice(2);

async function shown(list, isAcknowledged) {
  const fits = ({ fields }) => fields.conditionName.value === name && fields.ackedState.id.value === isAcknowledged;
  while (!list.alarms().some(fits)) await sleep(100);
  return list.alarms().find(fits);
}

async function main() {
  const client = OPCUAClient.create({});
  await client.connect(url);
  const session = await client.createSession({ type: 1, userName: "scada", password });
  const list = await installAlarmMonitoring(session);
  const alarm = await shown(list, false);
  console.log(`result: ${alarm.fields.message.value.text}`);
  console.log(`result: ${(await alarm.acknowledge(session, "seen")).name}`);
  console.log(`result: ${(await shown(list, true)).fields.ackedState.value.text}`);
}

main().then(
  () => process.exit(0),
  (error) => {
    console.error(error);
    process.exit(1);
  },
);
