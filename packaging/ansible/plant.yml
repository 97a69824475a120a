# Installs a plant on its Debian hosts, or brings it up to date. docs/deployment.md explains it.
#   ansible-playbook plant.yml -e plant=$PWD/plant -e package=$PWD/baton.deb

- name: Find the plant's hosts
  hosts: localhost
  gather_facts: false
  tasks:
    - name: Check the arguments
      ansible.builtin.assert:
        that: (plant | default('') ~ '/hosts') is directory and (package | default('')) is file
        fail_msg: Give the whole paths of a plant that was made with --shares or --hosts, and of the package, as -e plant=... -e package=...
        quiet: true
    - name: Take each share's name as its host's address
      ansible.builtin.add_host:
        name: "{{ item | dirname | basename }}"
        groups: baton
        processes: "{{ (lookup('file', item) | from_json).processes }}"
      loop: "{{ query('pipe', 'ls ' ~ plant | quote ~ '/hosts/*/processes.json')[0].splitlines() }}"
      changed_when: false

- name: Install, and start what is not running. Nothing is restarted here
  hosts: baton
  gather_facts: false
  become: "{{ (ansible_user | default('root')) != 'root' }}"
  any_errors_fatal: true
  vars:
    first_start: "{{ plant }}/first-start/{{ inventory_hostname }}"
    # Only copies and gateways have a bare name as their id. An adapter's is COPY.KIND.
    units: >-
      {% set units = [] %}{% for it in processes %}{% set _ = units.append(
        'baton-' ~ ('adapter-' if '.' in it.id else '') ~ it.kind ~ '@' ~ it.line ~ '.' ~ it.id.split('.')[0]
      ) %}{% endfor %}{{ units }}
  tasks:
    - name: Copy the package
      ansible.builtin.copy: { src: "{{ package }}", dest: /var/cache/baton.deb, mode: "0644" }
    - name: Install it
      ansible.builtin.apt: { deb: /var/cache/baton.deb, allow_downgrade: true }
    - name: Copy the host's share of the configuration and keys
      ansible.builtin.copy:
        src: "{{ plant }}/hosts/{{ inventory_hostname }}/"
        dest: /etc/baton
        group: baton
        mode: "0640"
        directory_mode: "2750"
    # They say "this node has missed nothing", which is true only once. So they are gone from here before a node starts.
    - name: Move the first data directories
      when: first_start is directory
      block:
        - name: Copy them
          ansible.builtin.copy: { src: "{{ first_start }}/", dest: /var/lib/baton, force: false, mode: "0600" }
        - name: Sync them
          ansible.builtin.command: sync
          changed_when: false
        - name: Delete ours
          ansible.builtin.file: { path: "{{ first_start }}", state: absent }
          delegate_to: localhost
          become: false
    - name: Start its units, now and at every boot
      ansible.builtin.systemd: { name: "{{ item }}", enabled: true, state: started }
      loop: "{{ units }}"
    - name: Find those that still run a program that has been replaced
      ansible.builtin.shell: |
        for unit in {{ units | map('quote') | join(' ') }}; do
          readlink /proc/$(systemctl show --value --property MainPID "$unit")/exe | grep -q ' (deleted)$' && echo "$unit"
        done; true
      register: outdated
      changed_when: false

- name: Restart what is outdated, one unit at a time, and stop if a line is not healthy
  hosts: localhost
  gather_facts: false
  vars:
    # The copies go first, since a gateway's restart needs them all.
    restarts: >-
      {% set all = [] %}{% for kind in ['baton-copy', 'baton-gateway', 'baton-adapter'] %}{% for host in groups.baton %}{%
        for unit in hostvars[host].outdated.stdout_lines if unit.startswith(kind) %}{% set _ = all.append({'host': host, 'unit': unit})
      %}{% endfor %}{% endfor %}{% endfor %}{{ all }}
  tasks:
    - name: Wait until every line is healthy
      ansible.builtin.command: { argv: [baton, status, --plant, "{{ plant }}", --wait, "{{ patience | default('1m') }}"] }
      changed_when: false
    - name: Restart
      ansible.builtin.include_tasks: restart.yml
      loop: "{{ restarts }}"
