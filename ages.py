import sys,glob,re,collections,gzip
A=[];S=[];W=collections.defaultdict(list)
for line in sorted(glob.glob(sys.argv[1]+'/lines/*')):
    by=collections.defaultdict(list)
    for g in glob.glob(line+'/g?'):
        a=[]
        for f in sorted(glob.glob(g+'/log/*.jsonl*')):
            for l in (gzip.open(f,'rt') if f.endswith('gz') else open(f)):
                m=re.match(r'{"t":(\d+).*?"kind":"cycle".*?"input_age_ms":([\d.]+)',l[:220])
                if m: a.append((int(m[1])/1e6-float(m[2]),float(m[2])))
        a=a[10:]
        if not by: t0=a[len(a)//2][0]
        for t,x in a: by[round((t-t0)/100)].append(x); A.append(x)
        for n in (30,100):
            for i in range(0,len(a)-n,n): W[n].append(sorted(x for _,x in a[i:i+n])[-3])
    S+=[sorted(v)[1] for v in by.values() if len(v)==4]
q=lambda v,p:[round(w[min(len(w)-1,int(len(w)*x/100))],1) for w in [sorted(v)] for x in p]
print('age 50 90 99 99.9 max',q(A,[50,90,99,99.9,100]))
print('cycles',len(S),'3of4 over',{t:sum(s>t for s in S) for t in (2,4,8,12,16,24,32,64)})
for n in W: print('third of',n,'p1 10 50 90 99',q(W[n],[1,10,50,90,99]))
