import gzip,random,heapq,collections,sys
def load(n):
    t=0;ev=[];w=set();up=False
    for l in gzip.open(f'src/tools/storm/recordings/{n}.csv.gz','rt').read().split('\n')[1:]:
        if not l: continue
        g,o,s,c=l.split(','); t+=min(int(g),2e6)/1e6
        if o=='D':break
        r=range(int(s)//8,(int(s)+int(c)+7)//8)
        if o=='W': w.update(r)
        if o=='R' and r[0] not in w: ev.append((t,r))
    return ev
S=[[load(x) for x in y] for y in(['mate-1','mate-3'],['office-1'],['xfce-1','xfce-3','xfce-5'])]
random.seed(int(sys.argv[1])); E=[]; n=collections.Counter()
for d in range(30):
    im=random.randrange(6); n[im]+=1; r=random.choice(S[im%3]); st=random.random()*3.3; sp=4*random.uniform(.75,1.25)
    E+=[(st+t/sp+i*0.0008,im,x) for i,(t,x) in enumerate(r)]
E.sort(key=lambda e:e[0]); R=[im<<32|b for t,im,x in E for b in x]
M=256; print('reads',len(E),'MiB',len(R)//M,'distinct',len(set(R))//M,'end',E[-1][0],n)
c=collections.Counter(int(e[0]//3) for e in E); print('reads/s x8',[c[i]*8//3 for i in range(14)])
def lru(C,drop=False,fifo=False):
    c=collections.OrderedDict();m=0;cnt=collections.Counter();mr=0
    for t,im,x in E:
      m0=m
      for b in x:
        b|=im<<32
        cnt[b]+=1
        if b in c:
            if not fifo:c.move_to_end(b)
        else:
            m+=1;c[b]=1
            if len(c)>C:c.popitem(False)
        if drop and cnt[b]>=n[im]: c.pop(b,0)
      mr+=m>m0
    return m//M,mr
def opt(C):
    nx=[0]*len(R);l={}
    for i in range(len(R)-1,-1,-1): nx[i]=l.get(R[i],1<<30);l[R[i]]=i
    c={};h=[];m=0
    for i,b in enumerate(R):
        if b not in c:m+=1
        c[b]=nx[i];heapq.heappush(h,(-nx[i],b))
        while len(c)>C:
            k,x=heapq.heappop(h)
            if c.get(x)==-k:del c[x]
    return m//M
for C in(240,480,720): print(C,'lru',lru(C*M),'fifo',lru(C*M,fifo=True),'drop',lru(C*M,True),'opt',opt(C*M))
