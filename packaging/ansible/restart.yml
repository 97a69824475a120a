# Restarts one unit for plant.yml. A holder hands the line over as it stops, and a paired gateway its devices.

- name: Restart {{ item.unit }}
  ansible.builtin.systemd: { name: "{{ item.unit }}", state: restarted }
  delegate_to: "{{ item.host }}"
  become: "{{ (hostvars[item.host].ansible_user | default('root')) != 'root' }}"
- name: Wait until every line is healthy again
  ansible.builtin.command: { argv: [baton, status, --plant, "{{ plant }}", --wait, "{{ patience | default('1m') }}"] }
  changed_when: false
